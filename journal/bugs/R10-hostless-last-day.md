# Without hosts, an invitee outlasted the last day

**Found by** a model tester.

**How it showed.** With the owner and the inviter offline, a colleague sent the invitee a new document after the date.

**Cause.** A device that had no right to sign the revoke forgot the date.

**Fix.** It remembers that the date has come, and its lease no longer holds for anyone whose grant is due by it.

**Test.** `TestWithoutHostsAColleagueSendsAnInviteeNothingAfterTheLastDay`.

**Cost.** Until someone signs the revoke, such a person gets nothing from that device in any scope of the space. `can`, `who` and `who --on` first went by the revoke, and now by the last day, through `Graph.On`. The same holds for the members of a group whose grant is due (`TestAGroupsMembersOverstayItsLastDay`).
