# A retired laptop stayed in a space that no home peer had heard of

- **Found by** a tester, which is a model, by reading. A test with real peers then showed it.
- **How it showed.** A laptop joined a space while its home peers were out of reach, and was lost. It was retired, and the space went on admitting it.
- **Cause.** Only the person's own devices brought a retirement into a space, and none knew of this one.
- **Fix.** A space's hosts, or without hosts its members, read the cards of its people in turn (`WatchRetirements`). A host passes on any retirement. A member sends the person a notice of the space, and their device does the rest.
  A member who passed it on herself disputed all that the device had written.
- **Cost.** Up to four look-ups every 30 s on each such peer. So a host with 1,000 people takes about two hours for a round.
- **What no design removes.** `device retire` cannot wait for a space that nothing names, nor review whom the device let in there. Nothing ties an alias that was never listed to its reporter, so its key is not retired. A new source's link is therefore held back until a home peer has the alias.
- **Test.** `TestARetirementReachesASpaceThatNoHomePeerHeardOf`.

## Making it faster

None of these was built.

| Option | Why not |
|---|---|
| The home peer tells every community peer a hash of whoever retires a device | An alias is retired with its reporter, so its host would be handed both at the same moment |
| It tells them only that someone has | That still narrows the reporter to one home peer's 340 people |
| A round of all cards in 15 minutes | A host with 1,000 people would look up eight times as many, all day, and the laptop would still stay for that long |
