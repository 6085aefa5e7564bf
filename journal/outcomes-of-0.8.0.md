# What became of the bugs that were listed for 0.8.0

The IDs are those of the list that models made of 0.7.0 with the first of 0.8.0's fixes.

| Rows | Outcome | Entry, which names the test |
|---|---|---|
| A1, A2 | Fixed | [new-terms-taken-for-a-removal](bugs/new-terms-taken-for-a-removal.md) |
| A3 | Fixed | [invitee-outlasts-new-terms](bugs/invitee-outlasts-new-terms.md) |
| A4 | Fixed | [woken-grant-leaves-access](bugs/woken-grant-leaves-access.md) |
| A5 | Fixed | [write-after-last-day](bugs/write-after-last-day.md) |
| A6 | Fixed | [new-terms-taken-for-a-removal](bugs/new-terms-taken-for-a-removal.md) |
| A7 | Fixed | [past-readers-miss-old-place](bugs/past-readers-miss-old-place.md) |
| A8 | Fixed where there is a list of members. Without one, a second model failed to refute [the argument](hosting-for-members.md#a-network-with-no-list). Hosting for nobody by default would close it, and stop a new network from working |  |
| A9 | Fixed | [new-terms-taken-for-a-removal](bugs/new-terms-taken-for-a-removal.md) |
| A10 | In part: `rm` and `status` say so. Ending the share takes an admin | [leavers-share-outlives-deletion](bugs/leavers-share-outlives-deletion.md) |
| A11 | Open, and not tried |  |
| A12 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| A13 | Fixed earlier, by [seeds.md](seeds.md). Not run again |  |
| A14 | Fixed | [unheard-host-serves-by-old-lease](bugs/unheard-host-serves-by-old-lease.md) |
| A15 to A20 | Open, and not tried |  |
| A21, A22 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| A23 | Fixed, with no Go test | [two-channels-keep-removal-pending](bugs/two-channels-keep-removal-pending.md) |
| A24, A25 | Open, and not tried |  |
| W1, W2 | Fixed | [remover-who-cannot-vouch](bugs/remover-who-cannot-vouch.md) |
| W3 | Open. [The argument is refuted](what-stays-disputed.md#a-check-of-that-argument) for a device that was online, and that fix is not built |  |
| W4 | In part: not if both witnesses are killed just after the writes | [one-hosts-vote-sets-saved-work-aside](bugs/one-hosts-vote-sets-saved-work-aside.md) |
| W5 | Open, and not tried |  |
| W6, W7 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| W8, W9 | Open, and not tried |  |
| W10, W11 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| W12 to W14 | Open, and not tried |  |
| T1 | Fixed | [link-or-import-undoes-removal](bugs/link-or-import-undoes-removal.md) |
| T2 | Fixed | [unseen-suspension-taken-for-lifted](bugs/unseen-suspension-taken-for-lifted.md) |
| T3 | Fixed | [source-named-to-the-list](bugs/source-named-to-the-list.md) |
| T4 | Fixed | [team-gives-access-back](bugs/team-gives-access-back.md) |
| T5 | Fixed | [lead-takes-others-along](bugs/lead-takes-others-along.md) |
| T6, T7 | Fixed | [team-gives-access-back](bugs/team-gives-access-back.md) |
| T8 to T10 | Fixed | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T11, T12 | Fixed | [lead-takes-others-along](bugs/lead-takes-others-along.md) |
| T13 | Fixed | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T14 | Fixed | [lead-takes-others-along](bugs/lead-takes-others-along.md) |
| T15 | Fixed | [unseen-suspension-taken-for-lifted](bugs/unseen-suspension-taken-for-lifted.md) |
| T16, T17 | Fixed | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T18 | Fixed | [import-misreads-files](bugs/import-misreads-files.md) |
| T19 | Fixed | [team-gives-access-back](bugs/team-gives-access-back.md) |
| T20 | In part: a guest's device is not waited for, nor one that has been away since the grant | [suspension-misses-what-no-peer-speaks-for](bugs/suspension-misses-what-no-peer-speaks-for.md) |
| T21, T22 | Fixed before the list was checked, going by its tests |  |
| T23 | The exit code is true. A host that is not admitted serves on until an owner is online | [removal-reported-too-early](bugs/removal-reported-too-early.md), [suspension-misses-what-no-peer-speaks-for](bugs/suspension-misses-what-no-peer-speaks-for.md) |
| T24 | Fixed | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T25 | Fixed | [link-or-import-undoes-removal](bugs/link-or-import-undoes-removal.md) |
| T26 | Fixed | [change-of-keepers-drops-member](bugs/change-of-keepers-drops-member.md) |
| T27 | Fixed | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T28, T29 | Fixed before the list was checked, going by its tests |  |
| T30 | Open, and not tried |  |
| T31 | In part: a drained peer that is off keeps a suspension pending | [removal-reported-too-early](bugs/removal-reported-too-early.md) |
| T32 | Fixed | [lead-takes-others-along](bugs/lead-takes-others-along.md) |
| T33 | Fixed | [import-misreads-files](bugs/import-misreads-files.md) |
| T34 | In part |  |
| T35 | Open, and not tried |  |
| R1 | In part: not after a cut by hand, on another device | [put-of-an-old-download](bugs/put-of-an-old-download.md) |
| R2, R3 | Fixed | [a-doubt-stayed-behind](bugs/a-doubt-stayed-behind.md) |
| R4 | Fixed | [moved-file-kept-a-redacted-name](bugs/moved-file-kept-a-redacted-name.md) |
| R5 | Fixed | [redaction-past-8-mib](bugs/redaction-past-8-mib.md) |
| R6 | Fixed | [outside-reader-sent-work-to-the-old-place](bugs/outside-reader-sent-work-to-the-old-place.md) |
| R7 | Fixed | [move-that-crossed-an-erasure-stayed-in-both](bugs/move-that-crossed-an-erasure-stayed-in-both.md) |
| R8 | In part: only an update whose text the eraser had is put back | [erasing-an-old-version-withdrew-the-clean-story](bugs/erasing-an-old-version-withdrew-the-clean-story.md) |
| R9 | Fixed | [guest-kept-a-name-in-title-and-conflict-copy](bugs/guest-kept-a-name-in-title-and-conflict-copy.md), [writer-not-told-that-guest-waits](bugs/writer-not-told-that-guest-waits.md) |
| R10, R11 | Fixed before the list was checked, going by its tests |  |
| R12 | In part: hidden, and still sent | [crossed-edit-stayed-in-old-history](bugs/crossed-edit-stayed-in-old-history.md) |
| R13 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| R14 | In part | [offline-colleague-kept-a-redacted-name](bugs/offline-colleague-kept-a-redacted-name.md) |
| R15 | Fixed for prose. Not for tables, office files or titles, nor once the repair is erased | [hiding-what-a-repair-replaces](hiding-what-a-repair-replaces.md) |
| R16 | Fixed before the list was checked, going by its tests |  |
| R17 | In part: after Redact, and not after a cut by hand | [nickname-beside-a-redaction](bugs/nickname-beside-a-redaction.md) |
| R18 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| R19 | Fixed | [restored-laptop-revived-an-erased-comment](bugs/restored-laptop-revived-an-erased-comment.md) |
| R20 | Fixed | [unseen-name-in-cell-reading-or-shape](bugs/unseen-name-in-cell-reading-or-shape.md) |
| R21 to R24 | Open, and not tried |  |
| R25, R26 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| R27 to R29 | Open, and not tried |  |
| R30, R31 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| R32 | Open, and not tried |  |
| M1 | Fixed | [clash-blanks-corrected-name](bugs/clash-blanks-corrected-name.md) |
| M2 | Fixed | [small-words-hide-documents](bugs/small-words-hide-documents.md) |
| M3, M4 | Fixed | [addition-under-wrong-heading](bugs/addition-under-wrong-heading.md) |
| M5 | Fixed | [five-writers-clash](bugs/five-writers-clash.md) |
| M6 | Fixed | [failed-process-makes-clash](bugs/failed-process-makes-clash.md) |
| M7 | In part: it is marked | [added-sentence-strays](bugs/added-sentence-strays.md) |
| M8 | Open, and not tried |  |
| M9 | In part | [added-sentence-strays](bugs/added-sentence-strays.md) |
| M10 | Open, and not tried |  |
| M11 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| F1 | Fixed | [held-file-deletes-its-story](bugs/held-file-deletes-its-story.md) |
| F2 | Fixed | [new-file-takes-over-shared-document](bugs/new-file-takes-over-shared-document.md) |
| F3 | Fixed | [discard-brings-back-redacted-name](bugs/discard-brings-back-redacted-name.md) |
| F4 | Fixed | [erased-name-returns-after-move](bugs/erased-name-returns-after-move.md) |
| F5 | Fixed | [crossed-renames-revive-file-name](bugs/crossed-renames-revive-file-name.md) |
| F6 | Fixed | [drag-before-reconnecting-undoes-deletion](bugs/drag-before-reconnecting-undoes-deletion.md) |
| F7 | Open, and not tried |  |
| F8 | Fixed | [held-file-quotes-harmless-word](bugs/held-file-quotes-harmless-word.md), [killed-move-leaves-twins](bugs/killed-move-leaves-twins.md) |
| F9 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| F10 to F12 | Open, and not tried |  |
| V1 | Fixed | [viewer-passed-off-words-and-signs](bugs/viewer-passed-off-words-and-signs.md) |
| V2 | Fixed | [search-missed-decorated-and-long-words](bugs/search-missed-decorated-and-long-words.md) |
| V3 | Fixed | [copy-of-results-hid-the-unsearched](bugs/copy-of-results-hid-the-unsearched.md) |
| V4 | Fixed | [inbox-floor-covered-unread](bugs/inbox-floor-covered-unread.md), [inbox-floor-rose-past-many-runs](bugs/inbox-floor-rose-past-many-runs.md), [late-comment-counted-as-read](bugs/late-comment-counted-as-read.md) |
| V5 | Fixed | [lost-suggestion-called-accepted](bugs/lost-suggestion-called-accepted.md), [screens-said-more-than-was-so](bugs/screens-said-more-than-was-so.md) |
| V6 | In part: the reporter is told, and the source still waits | [app-left-people-guessing](bugs/app-left-people-guessing.md) |
| V7 | Fixed | [app-left-people-guessing](bugs/app-left-people-guessing.md) |
| V8 | Its three named faults are fixed | [app-left-people-guessing](bugs/app-left-people-guessing.md) |
| V9 | Fixed | [passage-called-gone-unsought](bugs/passage-called-gone-unsought.md) |
| V10 | In part: a restart is not called "not running" | [app-left-people-guessing](bugs/app-left-people-guessing.md) |
| V11 | Fixed | [search-stopped-at-300000-words](bugs/search-stopped-at-300000-words.md) |
| V12 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| H1 | Fixed | [release-install-trusted-too-much](bugs/release-install-trusted-too-much.md) |
| H2 to H4 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| H5, H6 | Open, and not tried |  |
| H7 | Fixed for damage in place | [settings-damage-passed-for-an-edit](bugs/settings-damage-passed-for-an-edit.md) |
| H8 | Fixed | [failed-read-taken-for-nothing](bugs/failed-read-taken-for-nothing.md) |
| H9 | Open, and not tried |  |
| H10 | Open. Nobody has checked the argument | [two-hosts-upgraded-from-0.7.0](bugs/two-hosts-upgraded-from-0.7.0.md) |
| H11 | Fixed | [moved-homes-never-sync](bugs/moved-homes-never-sync.md) |
| H12 | Fixed | [nat64-beside-a-dead-route](bugs/nat64-beside-a-dead-route.md), [release-install-trusted-too-much](bugs/release-install-trusted-too-much.md) |
| H13 | Fixed on Linux | [operator-stuck-or-untold](bugs/operator-stuck-or-untold.md) |
| H14 | Open. Played again, and not changed |  |
| H15 | Open. [A second model tried the argument](limits-tried.md), by reading, and nothing was built |  |
| H16, H17 | Open, and not tried |  |
| H18 | Fixed, but for a note that is deleted while the peer is stopped | [operator-stuck-or-untold](bugs/operator-stuck-or-untold.md) |
| L1 | In part: [the quarter network](quarter-network.md). [Late content is no longer called lost](bugs/late-content-called-lost.md), which was not run again at that size | [readers-minutes-behind](bugs/readers-minutes-behind.md) |
| L2 | In part: [the quarter network](quarter-network.md) | [route-counts-time-away](bugs/route-counts-time-away.md) |
| L3 | Open, and not tried |  |
| L4 | Fixed | [readers-minutes-behind](bugs/readers-minutes-behind.md), [save-waits-for-key](bugs/save-waits-for-key.md) |
| L5 | In part | [long-erasure](bugs/long-erasure.md) |
| L6 | Fixed | [large-merges](bugs/large-merges.md) |
| L7 | In part | [append-past-chunk-cap](bugs/append-past-chunk-cap.md), [long-listing-memory](bugs/long-listing-memory.md), [small-put-behind-downloads](bugs/small-put-behind-downloads.md) |
| L8 to L11 | Open, and not tried |  |
| U1 | Two leads of synced folders were reproduced, and not changed |  |
| U2 | 680 fresh seeds passed, about 160 of them on the latest code |  |
| U3 to U10 | Open, and not tried |  |
| C1 | Fixed | [ci-fills-the-disk](bugs/ci-fills-the-disk.md) |
| C2 | In part: [those that were traced](chance-failures.md) | [stop-during-drag-loses-move](bugs/stop-during-drag-loses-move.md) |
| C3 | In part: see below |  |
| C4 | In part: [the promises](weakened-promises.md) have been gone through. Many known issues have no test |  |
| C5 | In part: the late edit and the page on redacting |  |

## Leads for the open ones

- **C3.** Not yet put back: the tests of redactions in rival copies, the record of causes in `NothingIsLostAndNothingReturns`, the parked peer's own events in `load/check/parked.go`, a time limit on the excuses of `sim/preview_test.go`, and a `seeNo` that watches for some time.

## What the fixes broke

Two testers (models) each had half an hour with the first fixes. They found 16 regressions, 10 of them of rank 1. All but one were mended, and their scripts then passed. Nobody has tried to break those mends.
The one that stays follows from the rule for new terms: a change of owners also ends the lowered grant of someone whom the outgoing owner let in after the proposal.

Two later testers (models) had the fixes to redaction, suspension and owners. They found 8 regressions, 3 of them of rank 1. Those three were mended or undone. Two of rank 3 stay, wholly or in part, and are known issues.
Tests that were older than the fixes caught three more, which their authors had not run.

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

The later fixes to folders, redaction, suspension and the operator's tools were timed in the same way, against the code just before them.

| | Before | After |
|---|---|---|
| Write to delivered, median, in ms | 3.2, 3.8, 4.3 | 3.9, 4.1, 4.4 |
| The same, 99th percentile | 8, 10, 12 | 10, 13, 12 |
| A saved file in a synced folder, median, in ms | 43.9, 42.9, 47.1 | 43.3, 43.7, 49.4 |
| A new file there, median, in ms | 94, 94, 97 | 98, 102, 101 |
| Uploading 20,000 files, in s | 6.2, 6.6, 7.7 | 7.1, 7.6, 8.2 |

The machine slowed from each run to the next, and the new code always ran second. Even so, a new file takes about 5 ms longer, and an upload perhaps a tenth.
The likely cause is the folder's search of its index for [a former title](bugs/editor-restores-redacted-title.md), which was not timed alone.
