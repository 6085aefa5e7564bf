# The baseline

The tag `baseline` is commit e069707f4b2122d9572f4e0749317c8b60b5ff62: the first version that ran the main job
end to end, before any profiling. Later speed figures are compared with it, by running `cmd/harborline-bench`
on the two alternately. The current figures are in [../docs/performance.md](../docs/performance.md).
