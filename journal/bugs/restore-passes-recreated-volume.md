# `restore` passed a volume that was created too early

**Found by** a model that tested 0.7.0 on real processes. The script of this name under `testing/faults` shows it.

**Cause.** It guessed a volume's origin from its epoch.

**Fix.** The key `restored-from` proves the origin. See [the design](../one-verdict.md).

**Test.** `JudgeTest`.

**Cost and limits.** A volume that 0.7.0 restored has no such key, so a repeated restore exits with 4.
