# Two fixes of the supervisor are kept as patches

Both rewrite how users' blocks are guarded. Neither had been through all of CI or a tester, and they had never run together. So they are not in the product, and their bugs are open.

## [whole-on-evidence.patch](../experiments/supervisor/whole-on-evidence.patch)

It has its design, model and pages. Fourteen scripts passed on it, once each and before its last change: the first ten of the list `supervisor`, the three of failed disks, and `death-in-first-open-strands-volume`.

- In the merge, keep `VolumeFolders.hasBlocks`, but have it skip `progress.json` and `incoming`.
- Not yet run: each test without its fix, `drivers/check`, the linters, `mvn verify`, hung and dead disks, a pair with an agent of 0.7.0, and the present `restore`.
- Not yet built: duties in `conform`, and failing disks in `status`. The added wait is not measured.
- An old image still serves if its peer is off, and one from the last second is not noticed.
