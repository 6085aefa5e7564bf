# An offline retirement ended all of a space's first hosts

**Found by** a tester, a model, on the real programs.

**How it showed.** An owner gave a space its hosts from her laptop, and later retired that on a desktop that had been offline throughout. The hosts ended, and a replicated cut was disputed.

**Cause.** No hosts come before a first roster, so it lapses with a signed retirement that has not seen it. Otherwise a thief could give the space hosts of his own at any later time.

**Fix.** A device that cannot check for such hosts relays the notice, which locks the laptop out and changes the keys. It stores which grants to keep, and signs when a roster arrives, or the laptop's list on the home peers names no host.
Until then the retirement is pending, and the device casts no vote.

Relaying alone [leaks to the laptop's unseen invitees](offline-retire-ends-hosts.md). So the node revokes each such grant in the step that adds it, before any key or item can go to its holder.
Refusing offline, which was the first fix, kept the thief in every other space too.

**Tests.** `TestAnOfflineRetirementLeavesASpacesFirstHosts`, `TestARetirementThatIsPutOffKeepsUnseenHostsAndNoUnseenReader` and those beside them.

**Cost.** Hosts that a thief adds while the retirement is pending stay, as in a space that has hosts. Earlier releases cannot read a store in which a retirement was put off.

**Another owner's device** that had only the relayed notice used to vote the hosts void. Its vote now counts against an appointment only once the retirement is signed (`TestFirstHostsStayThoughAnotherOwnersDeviceGetsTheNoticeFirst`).

**What remains.** The hosts still end if neither the laptop's list nor a colleague in reach names them. The retiring device then has just what it would have if the space had no hosts, and those hosts hold just what a thief's would who named them afterwards and gave them the laptop's copy.
To keep them is to let a thief choose the space's hosts at any later time. To wait is to leave every retirement in a space without hosts pending for ever. Nothing is lost that any other device had, and an owner can name the same hosts again.
That argument [was refuted](../limits-tried.md#those-that-were-refuted).

**Narrowed.** `host add` now reports a first host only once every home peer that is up has it in the person's list, and exits 3 otherwise (`TestAFirstHostIsReportedOnlyOnceARetirementWouldKeepIt`).
It still signs first. Signing only afterwards would refuse a host to anyone whose home peers are gone, and was not built.
The test's first form showed a gap: with its one home peer down, the laptop took a host of another network for its home peer, and stored the list where the desktop would not look.
