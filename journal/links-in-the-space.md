# A copy's link is kept in the space

## The problem

A colleague takes a name out offline, and someone copies, moves or publishes the story before that arrives. Release 0.7.0 kept what had
been copied in a table on the maker's device. So the name stayed for as long as that laptop was shut, though the redactor was online and
could write in both places. The same held for an erasure that crossed a move, and for a removed writer's late words.

The repair had faults of its own. It blanked a word by its spelling, also in sentences that the copy's maker had typed. It compared the
clocks of two devices. And it took any file of the right size for the copy of an erased text.

## What was chosen

- **Blank by place.** A word is the redacted one if a diff from the redactor's base pairs it and a neighbour, or if its sentence has moved whole. Anything else stays, and the door asks. If the line was reworded and still has the word, the copy waits whole for review.
- **A link is a note at the new place.** It names the original's resource, the version, the heads that were seen and the copy, and no space or scope. About 18 fit a note. What came of it is a second note, which is how an admin who cannot read the original is asked before publishing.
- **Any device that reads the original and writes the copy acts.** The maker goes at once, and the others after 2 to 4 s.
- **The device keeps only an intent.** A row is stored before the copy is written, and becomes a link once the copy is there. The rows of 0.7.0 take the same way.
- **Between two identities there is no link.** The row stays, and the process looks into its other identities in memory when something was missed.
- **A version says how far its author's clock was from the hosts',** if that is over 2 s. Only this rule reads it. It takes two hosts that agree, or the only one.

## Options that lost

None of these was built. They lost on a counterexample.

| Option | Why not |
|---|---|
| Match a word between its two old neighbours, anywhere in the copy | "Why the harbour was shut" is blanked along with "The harbour was dredged" |
| Write the link before the copy, naming it by its path | A note outlasts an erasure, and the path may be a source's name |
| Mark the original | Its readers learn that it went somewhere closed |
| Date every version by the hosts' clock | Retention erases by that date, so one wrong host could destroy history |
| Keep a device's clock error in a note | After a clock is set back, a date fits both the old error and the new |
| Erase the copy's history along with the blanking | That destroys on the word of a date. Its admins are told instead |

## Wrong guesses

- We first required most of the hosts to call a clock wrong. That passed with one host, and did nothing in a real run with three: a device compares clocks only with its primary. It now asks its standby too, and only if the primary disagrees with it.
- We took the date of a version that carries an edit to a moved story for that edit's. A merge keeps its parent's date, so a later edit passed for an earlier one. The date counts only if it differs from the parent's.
- For a story that is listed in two places, we first stopped carrying redactions if any base was another text. After an erasure the nearest base often is, so nothing was carried.

## What it costs

A request to copy or move writes one more note for each 18 documents, and a copy waits for it. Members of both places can see where a copy came from,
and a repair shows that its author reads the original. An edit that is plainly later than a link costs each reader's device one more read of that version, and no walk of the history.

A link's author chooses its date and its copy. One who may no longer read the original could test guesses by what gets blanked, so their copy is only ever held whole.

## What is left

If no device that has both ends is online, nothing can act, since hosts cannot read. 
A device that was rebooted offline has only its own clock, and so has any device in a space without hosts. A redaction from before a copy and one from after it, on a clock that was set back, then have the same bytes.
So such a date is marked as unsure, and is never earlier than the device's last comparison with its hosts. A copy is then held for review, and not blanked. A publication is still withdrawn, since that is the only way to keep it from new readers, and publishing it again gives the same link.
Within one boot, the boot clock carries the hosts' time on. Setting the clock back then changes nothing. A jump ahead counts as unsure, since a frozen machine shows the same.
