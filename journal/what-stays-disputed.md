# Saved writes that stay disputed

Two promises meet here: what was saved before a removal stays, and what was signed after it does not count.
Each row has two histories. Every peer that remains gets the same bytes in both, at the same readings of its own clock. So any rule decides them alike, and a dispute is the only verdict that is wrong in neither.

| The saved write | The late edit that looks the same |
|---|---|
| Its saver was removed or dismissed too, before anyone who remains had the write | The author signs an edit after her removal. The saver, who is no longer trusted, signs a receipt with the earlier date |
| Its host was cut off, restarted, saved it, and was replaced. No other host has the new process's [run key](run-keys.md) | The host was seized when it fell silent. After the removal its disk is started with the clock set back, and saves her edit |
| Its host was cut off, and was replaced before the removal | The replaced process is hostile, and signs the earlier date with its run key |
| Without hosts, the remover's machine rebooted between the removal and the next meeting with the saver, and no earlier meeting helps | The machine was off for long, the edit was made meanwhile, and the clock was then set back |
| Without hosts, the saver's machine was off for longer than the write led the removal, and no earlier meeting helps | It got the edit after the removal, rebooted at once, and its clock was then set ahead |
| Without hosts, the write led the cut by less than a fifteenth of the time to either meeting of the two | One clock ran 3% fast and the other 3% slow, as the lease allows |
| Without hosts, only readers had it, or nobody but its author | The author signs an edit after her removal, and a reader says that he had it before. His word would give him the power to write |

A signature can prove that it was made after something, by citing it. It cannot prove that it was made before. That takes a witness, and in the first three rows the only one is a peer that the space has stopped trusting.

## What each way out would cost

| Option | Cost |
|---|---|
| Call a write saved only once most hosts have it | Nothing is saved on the small side of a partition |
| Believe a removed saver | Two removed people can rewrite any document at any later time |
| Keep the run key on disk, or in memory that outlives the process | Whoever has the disk, or the running machine, backdates with the unchanged program |
| Believe a replaced host's process for later removals | A former host keeps for good a power that the threat model ends at its replacement |
| Without hosts, go by wall clocks | One wrong clock makes a late edit count |

An earlier meeting helps if the saver's machine ran on from it until the write. So does a chain of meetings through other writers, and these rows are for histories that have none. [Stopwatches](stopwatches.md) has the method.

## A second opinion

A model tester tried to refute this by reading. The first three rows stood. The next two hold only for a reboot, since the boot's ID and its clock outlast a process. The last holds only for devices that have never met, since counting from their last meeting could order the write and the removal. So those three were bugs. They have been fixed, and the rows without hosts above are what is left. Nobody has yet tried to refute those.

A model that had not written the arguments about reboots and the fifteenth refuted both as worded: a chain of meetings through a third writer who stays could order the write and the removal. It could not refute the one about work that no remaining writer had.

Chains are now used. In a space of three writers there is no go-between, so the two histories of each row stand there whatever the design. In a larger one a chain is missed only if it has over three go-betweens, rests on a meeting that was thinned out, or on a device that never meets the remover again.

## Work that only readers had

This is the last row (W3), gone through once more. Without hosts, a reader's receipt saves only an owner's write. So a *saved* write that no remaining writer had is an owner's whose device was retired or who was replaced, or else its saver was removed too, which is the first row.

Take an owner's laptop L, a reader R, and her new device N, which retires L at noon and meets R at one.

| | Until noon | From noon to one | R shows N |
|---|---|---|---|
| Saved | L writes a version, and R stores it | Nothing | The version, and that R had it before noon |
| Late | Nothing | The thief has L write that version, and hands it to R, who helps him | The same |

A version cites only what L held, which is the same in both. L's and R's signatures are theirs to make, with any readings of their stopwatches. N saw nothing of either before one, and a nonce that it gave R earlier shows only that the version came after that. So N has the same bytes in both, and a rule that makes the first current makes the second current unreviewed. A third party has to see the version before noon, or there is no proof.

| Way out | What it gives up |
|---|---|
| Believe R | A reader and a stolen laptop can rewrite any document after the retirement, with no review |
| Call the write saved only once another writer has it | The brief's meaning of saved. An owner who writes alone would never save |
| Believe several readers | The same as the first, since a stolen owner's laptop or one sharer can let in as many as it takes |
| Have a community peer date the version's hash | It helps only while one is in reach, and then it is a host in all but storage: the owner has to choose and trust it. Adding a host does that today |

None of these was built. The text is not lost: both versions stay readable, and one answer accepts them. `e2e/known/work_that_only_readers_had_is_disputed.py` shows the dispute.

### A check of that argument

A model that had not written it tried to refute it, by reading. **It stands only where L reached no home peer after the write.** The known script has one in reach, so that case has a fix.

| Attempt | Outcome |
|---|---|
| L puts the IDs of its latest versions into its person's own list, which N reads before it signs the retirement | Refutes "N saw nothing of either before one". N reads that list anyway, to learn of the spaces. What it has read by noon was signed by noon, so nobody is trusted, and the home peers see only ciphertext. N can vouch for those versions when they come, as it does for those that it had |
| L's key moves on with time, and the old ones are erased | Refutes "L's signatures are his to make" for a theft, but N must be told when that was, which is a review. A backup has the old keys, and a replaced owner keeps them |
| R's device dates the version by a meeting with another of the owner's devices | That device is a remaining writer, which is the case that works |
| Take the versions as current until someone objects | A late edit then takes effect unreviewed |

The first was not built, for lack of time. It needs three things. The list is sealed and sent whole, so its entry has to be small and to change seldom, such as one hash of the heads. N has to keep what it had read at noon until the space arrives. And the list's changes would show home peers when the owner writes, so a source's space must be left out.
