# Promises that gained a condition

A model compared the manual of 1246fbb with that of 0.8.0, and found 30 promises that had gained a condition, and 17 faults that had left the known issues unfixed.
Another model went through them, by reading the manual and this journal. It ran nothing. The numbers are the first model's.

## Restored

| No. | The promise | How |
|---|---|---|
| 21 | A save waits at most 5 s for a new key | In part. It [waits for no backlog](bugs/save-waits-for-key.md), and took 3 s where it took 22. While nothing at all arrives it still waits 20 s, since a returning crowd would each make a key |
| 22 | A colleague's edit on top of a late edit counts | The colleague's own change counts, once it is [made again without the late words](bugs/late-edit-counts-under-a-colleagues.md). The old wording let a removed writer's words in, and one page still had it |
| 31-45, 47 | A fault that breaks a promise is a known issue | The leaks, losses and wrong answers among them are [known issues](../docs/known-issues.md) again, each with the reason why no fix is known. Waits for a person and needless questions stay among the limits |

## The old wording cannot hold

| No. | The condition | Why |
|---|---|---|
| 2, 3, 4 | A merge or a suggestion asks about removed words, where it was to bring none back | A rewording and a redaction have the same bytes. Acting on the guess [blanked ordinary words](merging-without-guesses.md). Present readers had the words already |
| 5, 6 | The 60 s assume no abandoned host, and no snapshot of every running host | [Such a host cannot know](waits-for-a-person.md#why-no-rule-ends-these-waits). The old wording left that out, and was untrue |
| 9 | A removed device gets the records that tell it so | It must check its removal before it deletes its copy |
| 10 | An erasure needs one staying device to have had it | If every copy of the order is gone, nothing is left to obey. The case of a host that returns with it [can be fixed](limits-tried.md#those-that-were-refuted) |
| 11 | A writer's erasure leaves some things to an admin's device | A writer may not destroy [what others' versions use](bugs/writers-erasure-leaves-pieces.md), nor sign for a publication |
| 13 | An unsent save can get a new ID, and a guest has no earlier versions | An ID covers the place and the parents. Sending the old one would reach [the readers whom the story has left](own-work-first.md). Earlier texts [gave guests what was redacted](guest-has-current-text.md) |
| 15 | A source's link names a host if the network lacks two other peers | The link must name some peer that the source can call |
| 16 | Most hosts can make a follower drop its copy | Otherwise [a new owner could not take a story down](bugs/new-owner-cannot-withdraw.md). They could stop serving it anyway |
| 19 | A peer with older rules misses later removals, and still passes on its own | It cannot obey rules that it does not know. If it sent nothing, a stolen device could park a space and never be retired |
| 20 | Delivery in 10 s needs a sender with a lease | Without one, the sender cannot know that the reader is still permitted |
| 24 | An offline publication is dropped if a colleague changed the story | Any change may be a redaction, and a publication cannot be recalled. [The author's own work](bugs/waiting-publication-forgets.md) no longer drops it |
| 25, 26, 46 | A folder, `cp` or a bundle asks or refuses in more cases | Each question closed a leak. [A folder cannot tell](bugs/what-a-folder-cannot-know.md) new work from what was taken out |
| 28 | A reader without history can lack earlier comments | They may quote the text that was kept from that reader |
| 29 | Erasures may pass the quota, and a stalled transfer can be ended | A full host [must be able to erase](bugs/full-hosts-cannot-erase.md), and memory is finite |

## Not weaker

| No. | What changed |
|---|---|
| 12 | The manual again says that the version before an erased one becomes current |
| 23 | `--refuse` stops more than it did. The changelog has the step for those who relied on the old meaning |
| 30 | A figure for planning, which now has a second one for virtual machines |

## Could be restored, and is not

| No. | The condition | What it would take |
|---|---|---|
| 1 | A merge may mix two changes to a sentence, with a mark | A clash for each such pair. That was chosen against, since [most of them merge rightly](merging-by-words.md) |
| 7 | Removing a device that is waited for gives it up | Waiting for ever for a lost device. A person decides instead |
| 8 | Without hosts, a removed admin's later removal stands until a review | [Votes by the owners' devices](limits-tried.md#those-that-were-refuted). It is a known issue |
| 14 | A retirement can take hours in a space that home peers never heard of | Not joining until they have. It is a known issue |
| 17 | Former keepers and one host can forge a suspension | Hosts that check a suspension against the present keepers. The threat model has it |
| 18 | A listed member's grant is followed unasked | A question for each colleague's first grant, which the list of members was made to spare |
| 27 | About 1,900 contacts | A list for the home peers [of over 1 MiB](bugs/full-list-loses-spaces.md). The device keeps them all |
