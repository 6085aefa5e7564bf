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

**What remains.** The hosts still end if neither the laptop's list nor a colleague in reach names them, or if another owner's device that has not heard of them gets the notice first.
