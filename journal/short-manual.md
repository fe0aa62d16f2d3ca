# A manual of 32,000 words

The manual had grown to 53,000 words, and the changelog to 15,800. Each fix had added its case to a page, so the steps that an operator needs stood among the exceptions.

| option | verdict |
| --- | --- |
| Move whole pages of internals out of the manual | It meets the count, and no page gets easier |
| One page for all limits | A reader meets a limit where they do the thing, so it must stand there |
| **Keep each step, promise and limit, and drop how it works inside and what a command prints anyway** | Chosen |

Three kinds of text went:

- **Earlier releases' changes,** 13,900 words. Only an upgrade from 0.7.0 or before needs them, and that reads the changelog of 0.8.0.
- **Thresholds and mechanisms that a user cannot act on,** such as the exact shares at which a rollout stops. The code's constants and comments have them, and so do the long pages at 5c307876.
- **Second copies.** The terms that only one page uses left `concepts.md`, and the table of packages left `architecture.md`, since each package describes itself.

The runbooks were split in two, since nobody who adds a node wants to pass the recovery of a lost catalog.
