# A host that was restored from an old backup declined its own space, and `drain` called it safe

- **Found by** a tester (a model).
- **How it showed.** The backup was older than the space, or was made under 0.4.0. The peer was draining, or its policy had been narrowed. It declined the space, and `drain` exited 0 while `host list` named it.
- **Cause.** A peer without its store knows its spaces only by the list in its settings, which such a backup lacks. An offer that it declined left no trace.
- **Fix.** A declined space holds up the drain while a peer that takes this one for its host is connected. `drain` names the space and says how to take it back.
- **Test.** `TestAHostThatDeclinesItsOwnSpaceIsNotSafeToSwitchOff`.
- **Cost.** Anyone who names a draining peer as a host, and stays connected, keeps `drain` at exit 3.
- **What that missed.** `drain` still said "safe" while no peer of the space was in reach, and the peer then declined the space.
- **Second fix.** A community peer that finds its store lost or put back notes that in its settings. Until the operator runs `drain --all-back`, the drain is not safe, and does not make the peer decline a space (`TestADrainAfterARestoreTakesItsSpacesBackAndAsksTheOperator`).
- **Limits.** A snapshot of the whole disk, or a backup from before the first start, is not noticed. A restored policy that refuses the owners still declines the space, as it was told to, and `drain` names that space.
  Two ways were considered and not built. Taking every space that names the peer would void the policy, since anyone can name it. Showing the peer a vote that it once signed would be proof, but needs a change of the protocol.
