# What became of the bugs that were listed for 0.8.0

The IDs are those of the list that models made of 0.7.0 with the first of 0.8.0's fixes. Each fix has an entry in `bugs/`, which names its test. A row that is not here is open, and no fix has been tried.

| Section | Fixed | Fixed in part | Fixed before the list was checked |
|---|---|---|---|
| Access | A1-A7, A9, A23 (no Go test) | A8: only where there is a list of members. A10 | |
| Saved work | W1, W2 | W4: not if a witness restarts | |
| Teams | T1-T19, T24-T27, T32, T33 | T20, T23, T31, T34 | T21, T22, T28, T29, by their tests |
| Redaction | R2-R7, R9, R19, R20 | R1, R8, R12, R14, R15, R17 | R10, R11, R16, by their tests |
| Merging | M1-M6 | M7, M9 | |
| Folders | F1-F6, F8 | | |
| Views | V1-V3 | V4, V5 | |
| Load | L4, L6 | L1, L2, L5, L7 | |
| CI | C1 | C2, C3, C4 | |

## Leads for the open ones

- **C3.** Not yet put back: the tests of redactions in rival copies, the record of causes in `NothingIsLostAndNothingReturns`, the parked peer's own events in `load/check/parked.go`, a time limit on the excuses of `sim/preview_test.go`, and a `seeNo` that watches for some time.

## What the fixes broke

Two testers (models) each had half an hour with the first fixes. They found 16 regressions, 10 of them of rank 1. All but one were mended, and their scripts then passed. Nobody has tried to break those mends.
The one that stays follows from the rule for new terms: a change of owners also ends the lowered grant of someone whom the outgoing owner let in after the proposal.

Most had one form. A guard that was widened to catch the next route also held or changed ordinary work, and its test had no such work in it.

## What the fixes cost a write

`harborline-bench --parts load,folder --blobs 5000 --edits 200` ran on 32 cores, before the fixes and after, in turn, three times each. The fixes were timed only together.

| | Before | After |
|---|---|---|
| Write to delivered, median, in ms | 4.6, 3.3, 4.0 | 3.1, 3.5, 3.9 |
| The same, 99th percentile | 72, 10, 18 | 9, 10, 35 |
| A saved file in a synced folder, median, in ms | 43.4, 43.5, 43.8 | 42.3, 44.9, 44.6 |
| Uploading 20,000 files, in s | 7.3, 6.8, 6.8 | 6.7, 6.9, 7.7 |

No difference stands out from the runs' own spread. That load has no conflict copies, downloads, guests or last days, and the new checks do more with those.
