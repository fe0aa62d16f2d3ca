"""Counts the places where a Nettle's AES-GCM branches on its key, or indexes memory by it.

Usage: python3 nettle-timing.py FOLDER_WITH_LIBNETTLE... It needs gcc and Valgrind, which reports each use of
memory that it takes for unset. The key is such memory.
"""

import os
import subprocess
import sys
import tempfile

PROGRAM = """
#include <stdlib.h>
void nettle_gcm_aes128_set_key(void *, void *), nettle_gcm_aes128_set_iv(void *, size_t, void *),
    nettle_gcm_aes128_encrypt(void *, size_t, void *, void *), nettle_gcm_aes128_digest(void *, size_t, void *);
int main(void) {
  void *context = calloc(1, 4608), *text = calloc(1, 64);
  nettle_gcm_aes128_set_key(context, malloc(16));
  nettle_gcm_aes128_set_iv(context, 12, text);
  nettle_gcm_aes128_encrypt(context, 64, text, text);
  nettle_gcm_aes128_digest(context, 16, text);
}
"""

for folder in sys.argv[1:]:
    with tempfile.TemporaryDirectory() as work:
        build = ["gcc", "-x", "c", "-", "-o", f"{work}/gcm", f"-L{folder}", "-l:libnettle.so.8"]
        subprocess.run(build, input=PROGRAM, text=True, check=True)
        for kind, override in (("as it is", {}), ("without PCLMUL", {"NETTLE_FAT_OVERRIDE": "vendor:intel,aesni"})):
            env = dict(os.environ, LD_LIBRARY_PATH=folder, **override)
            report = subprocess.run(["valgrind", f"{work}/gcm"], env=env, capture_output=True, text=True).stderr
            print(folder, kind, report.splitlines()[-1].partition("SUMMARY")[2])
