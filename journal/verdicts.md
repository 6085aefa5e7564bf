# In time, late or disputed

## The problem

A departed writer's version either had a vouch or was set aside. So whenever [its date](dated-receipts.md) could not be shown, the document fell back to an older text, which may have a name that she had cut.
The lease's page listed seven ways for that to happen, and the simulation excused each. Three patches had tried to shrink the list by guessing, and each guess could be made to go wrong:

- A replaced host was believed in one narrow case. Its key could then make a backdated edit current.
- Without hosts, readers testified to a retiring device, and any writer vouched for what it got before the cut. A thief's edit could then count.
- A finding against an edit was kept only in memory. A restart heard the case again, with other clocks, and once decided otherwise (schedule 2888).

A model tester also flipped one bit of a removal on one host. The host fetched the record again, stored it after the late edit, and vouched for that edit.

## What was chosen

A third verdict. A host asks two things of each dated receipt: whether it is surely before the cut, and whether it is surely after. If neither, the version is disputed, and its document gives no text until a person chooses.
A verdict is an item that names the receipt, so no host hears that receipt again. In a large space, [most devices' receipts get none](climb.md#finding-the-faults). A dispute makes nothing current, so it can rest on anyone's word, and the guesses could go.

| Option | Why not, or why |
|---|---|
| Dispute every version that has no vouch | Any offline edit by someone who was removed would lock a document |
| Drop the clocks, and dispute all that no lease covers | In a trial of 300 schedules, 272 of about 1,490 saved writes then needed a person, against 23 |
| One verdict for each version, whoever's receipt it was | One peer can have got it late and another in time, and the first to be heard would win |
| Keep verdicts in each host's store | Devices must know too, and a new host would hear old cases |
| Make a dispute final at once | A vote that is a moment late would cost a person's time. It can turn to "in time" until its judge restarts, and after that on a new vote |
| **A signed item for each receipt** | Chosen |

A store's position still says what a lease covered. The position at which a cut first came now has an entry of its own, as soon as a version has missed that cut.

## Results

In 140 seeds, 2,100 schedules, 13,077 writes were saved before their authors' removal. None gave way to an older text, and 82 were disputed.
Of 380 that were signed after a confirmed removal, none counted, and 32 were disputed where "late" would have been true. That run found seed 6017, below.

A write with no removal costs nothing more.

## What went wrong on the way

- A saver that is removed first never hears that the author was cut too, so it had no reason to speak. A peer that loses a scope now names what it held there.
- At first an author disputed her own saved versions until a verdict came. A restart changed which of them looked saved, and no verdict ever came for those. She now leaves that to her receipts.
- One reading of a voter's clock, if it was later by more than drift explains, at first made a write late. Seed 6042 had one that was 20 s ahead. "Late" now always takes two measures.
- A reader or a learner has no date for what it showed, so no verdict might ever come, and it alone called the version disputed (seeds 6017, 6117 and 6128). After 20 s it now signs the dispute.
- A clock that could not be compared was taken at its face, though the others were 6 s apart. An edit from 138 ms after the confirmation counted (seed 1129). Its lead must now exceed their disagreement.
- A stored preview leaves out a disputed document's heads. A first version took them out of the preview in memory too, which seed 5095 showed.

## Two seeds of 0.5.0

**910094.** The host that saved a write was dismissed 0.2 s before its author was removed. A colleague's date went by that host's clock alone. The remaining host voted and restarted before anyone had compared its clock.
The order cannot be known, so such a write is now disputed. The check had thought otherwise, because it took the last run that a host had named for its present one.

**910168 with previews** was the check's fault. An author erased her write, and the two hosts that had it did so and were dismissed. One was appointed again, with nothing, and the check took it for a host that had never left.

## What it costs

- Without hosts, a leaver's work that the remover's device lacked is disputed, [unless a colleague can date it](what-stays-disputed.md). After a recovery that can be every document, so one command accepts them all.
- A write that only a replaced host had saved is disputed, unless [its run key](run-keys.md) speaks for it.
- A removed person with a changed program can have each document disputed [once](bugs/removed-writer-locks-a-document-again.md). Nothing tells that from an honest claim.
- If a write's saver loses its disk, and its author loses the receipt in a crash, nobody knows that it was saved. The author disputes it if her disk shows that it may have been sent (seed 1563). [It always does](bugs/wrong-verdicts.md) by the time that she is told it is saved.

## Work that builds on a judged version

A device goes on showing what it showed until it has caught up with a host. New terms that still let a person write are no cut. An automatic merge counts only while all its parents do.

A version on which others have built is judged too, except in the public scope. If their devices had heard of the cut, their versions name its author in a **reservation**. One that cites the cut and has none approves it. It counts until it is found late or disputed, and their versions are then set aside with it. If the remover's device lacked it and no verdict comes within 20 s, that device disputes it. So does a device that had shown it. Such a dispute ends if the hosts later find the version late.
