# A host that is added again skips its earlier votes, and a saved write is set aside

**Found by** the simulation, in schedule 1986 with removals and a wrong clock.

**How it shows.** Both hosts had a write some 50 s before its author's removal. The owner then removed one host, and added it again a minute later. The write ends in review, where nothing is lost. The wrong clock plays no part.

**Cause.** A dismissed host sends a host only its latest vote, and notes that serial as one that the other end has (`voteFlow.bring`). Between hosts the same note means "has every vote up to here".
Added again on the same channel, it is asked for the votes from the first gap on, but `voteFlow.onWantVotes` keeps the higher serial. So its first vote for the removal is never sent on that channel.
The judge had lost a disk, so its own vote could not date the removal alone, and the verdict stayed open. The host that returned has both votes, but its own date is not believed.

**Fix.** `bring` notes the voters that it has sent, and `onWantVotes` takes the asker's serial for those once both ends are hosts. With that, the schedule passes and the directed test sees the vote arrive.

**Test.** `TestAHostThatIsAppointedAgainSendsItsEarlierVotes`, seen to fail before.
