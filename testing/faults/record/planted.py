"""From a built checkout's root, as root: planted.py [REGEX]. Shows that the record's checker catches faults of the product.
Each of these bugs of the simulator's list is compiled into a copy of the jar, and real processes run it under load.
Exit 0: each gave a wrong answer that check.py found. 1: one did not. An unanswered call does not count."""
import glob
import os
import re
import shutil
import subprocess
import sys
import tempfile

HERE = os.path.dirname(os.path.abspath(__file__))
FAULTS = {
    "leader: its own state refuses a write": "isolate,partial,pause",
    "a try that times out is called not applied": "client,isolate,loss",
    "a repeated try draws a new id": "loss,client",
    "anchor: a lean read overlooks a vote": "partial,client,loss",
    "a retried refusal shows its first record": "none",
    "a watch shows a late notice": "delay,dup",
}
WRONG = "no legal order|two records in one epoch|one key |a granted retry|a refused retry|a watch went back|a follow went back"


def edited(bug):
    "Each source that the bug changes, by its file's name."
    listed = open("testing/simulator/src/test/resources/planted-bugs.txt").read()
    texts = {}
    name = sound = ""
    for line in listed.split(f" {bug}\n")[1].split("\n\n")[0].splitlines():
        if line.startswith("-"):
            sound = line[1:].strip()
        elif line.startswith("+"):
            assert texts[name].count(sound) == 1, sound
            texts[name] = texts[name].replace(sound, line[1:])
        else:
            name = os.path.basename(line)
            texts[name] = open(*glob.glob("*/src/main/java/dev/tidepool/" + line)).read()
    return texts


def plant(bug, home):
    "Makes a folder that the launcher takes for an unpacked release, and the rig for a checkout."
    built = max(glob.glob(".tidepool/builds/*/"), key=os.path.getmtime)
    shutil.copytree(built, home + "/lib", ignore=shutil.ignore_patterns("classes*"))
    shutil.copy("tidepool", home)
    os.makedirs(home + "/.tidepool/builds")
    os.symlink(home + "/lib", home + "/.tidepool/builds/planted")
    for name, text in edited(bug).items():
        open(f"{home}/{name}", "w").write(text)
    jar = home + "/lib/tidepool.jar"
    path = jar + ":" + open("testing/simulator/target/classpath").read().strip()
    subprocess.run(["javac", "-proc:none", "-cp", path, "-d", home + "/out", *glob.glob(home + "/*.java")], check=True)
    subprocess.run(["jar", "uf", jar, "-C", home + "/out", "."], check=True)
    subprocess.run([home + "/tidepool", "archive-classes"], check=True, stdout=subprocess.DEVNULL)


missed = 0
for bug in filter(re.compile("".join(sys.argv[1:])).search, FAULTS):
    with tempfile.TemporaryDirectory() as home:
        plant(bug, home)
        said = subprocess.run(
            [HERE + "/run.sh", "load.py", "45", "1", FAULTS[bug]],
            cwd=home,
            env=dict(os.environ, LANES="2", GAP="1", PACE="9", BARS="0", REVOKE="0"),
            stdout=subprocess.PIPE,
            text=True,
        ).stdout
    caught = re.search(f"^BROKEN ({WRONG})", said, re.M)
    missed += not caught
    print("caught" if caught else "MISSED", bug + ":", said.splitlines()[-1], flush=True)
sys.exit(bool(missed))
