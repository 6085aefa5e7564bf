# Fault schedules that fail

These are open, and are marked in sim/known_test.go. Each began to fail after changes that also reshuffled its schedule. No fix was tried, for lack of time.

| Seed | What happens | As far as it was traced |
|---|---|---|
| 2822, with light devices | A write that was saved on the owner's device 53 s before its author's removal is set aside | Not traced |

Seed 2814, in which a saved write is set aside after two removals cross, passes now only because its schedule has changed.

## Two fixes that were undone

One kept a device's view of a leaver's work through a restart, with two marks in the store. The other stopped a clock's drift from hiding an earlier vote, which seed 36 showed once the first was in.
With both, seed 157 set aside writes that were saved 98 s before a removal, and in seed 2138 a device kept a head that the owner had set aside. Both seeds pass without them. There was no time to tell whether the fixes or the changed schedules were to blame.
