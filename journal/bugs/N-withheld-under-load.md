# A member of a group was refused a replaced public version

- **Found by** timing the fixes against 0.4.0, with `harborline-load run workloads/peak.json --scale 0.3 --duration 15s`.
- **How it showed.** `nothing-lost` failed 6 of 8,173 checks, each with "it is from before this device was let in", where 0.4.0 passed. Tracing showed that no horizon had been drawn, so no key was missing.
- **Cause.** The fix for [Y11](Y11-no-history-opens-history.md) hid replaced public versions from guests by hiding them from everyone who cannot read the space's own scope. That also took in the members of its groups. Load played no part.
- **Fix.** Whoever reads a group that is no guest's is a member, and is shown public history by the terms of that grant. A group whose name has not arrived does not count yet.
- **Test.** `TestAReplacedPublicVersionIsHistory`. The load run passes again.
