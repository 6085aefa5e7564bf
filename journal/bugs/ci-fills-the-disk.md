# CI fills the disk

A model that reviewed the project measured it (C1), after a run of CI had failed 30 tests with "no space left on device".

One run added 25 GB to Go's build cache, which keeps an entry for five days. About 14 GB were the planted bugs: each changes a low package, and so compiles all above it again.
Without `-trimpath`, a second checkout of one commit shared nothing with the first. A killed test left its homes behind.

- `overlay.Build` compiles a changed program in a cache of its own, which has a symbolic link to each entry of Go's, and removes it. Hard links would need both on one file system, and an empty cache costs seven minutes of CPU for each bug.
- `.ci/scratch.sh` sets `-trimpath`, gives the run a temporary folder that it removes, and prints the free space. In CI it first clears Go's cache if under 40 GB are free.
- A whole `.ci/run` keeps its build cache in that folder. It therefore uses no cached test result either.

Deleting old entries by date was not chosen. Go refreshes an entry's date only once an hour, so that has broken builds that were running.

The cost is that each whole run compiles from nothing, which takes about three minutes on 32 cores.

Test: `TestAChangedBuildLeavesNothingInTheCache`.
