# C2 and C12: an update from an offline laptop undid a withdrawal, or a correction

- **Found by** a model tester of the clients.
- **How it showed.** One admin published while offline, and another withdrew or erased the story. On the first one's return strangers read it again. With a correction in place of the withdrawal, hosts served the older update and a follower kept the correction.
- **Cause.** Hosts picked among concurrent public versions as members do for private ones: an edit beats a deletion, and then the longer history wins. Followers went by the serial.
- **Fix.** `Publication.Prevails` picks for hosts, the gateway and members: a withdrawal, and then the higher serial. A withdrawal raises the serial's high half, so followers agree with no history to look at.
- **Tests.** `TestAWithdrawalWinsOverUpdatesThatHadNotSeenIt`, `TestHostsAndFollowersPickTheSameOfTwoUpdates`.
- **Cost.** An outsider can read from the serial how often a link was withdrawn or taken over. A withdrawal from a laptop that was offline also takes down a later publication, which must then be made again.
