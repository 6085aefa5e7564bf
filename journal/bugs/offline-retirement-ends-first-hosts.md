# An offline retirement ended all of a space's first hosts

**Found by** a tester, a model, on the real programs.

**How it showed.** An owner gave a space its hosts from her laptop, and later retired that on a desktop that had been offline throughout. The hosts ended, and a replicated cut was disputed.

**Cause.** No hosts come before a first roster, so it lapses with a signed retirement that has not seen it. Otherwise a thief could give the space hosts of his own.

**Fix.** The rule stays. A device that owns a space without hosts signs a retirement only once a home peer has answered, and the person's list names no host that it has not met. Otherwise it refuses, unless told `--end-unseen-hosts`.
Relaying the notice and signing later [leaks to a thief's invitees](offline-retire-ends-hosts.md).

**Test.** `TestARetirementWaitsToHearOfASpacesFirstHosts`.

**What remains.** The hosts still end if the lost device never got them into the person's list.
