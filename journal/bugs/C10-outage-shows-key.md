# C10: after an outage, a source's hosts had seen the reporter's everyday key

- **Found by** a model, which noted it in the journal. A model tester then showed it.
- **How it showed.** A laptop that reached no host for 30 s asked a dozen community peers for its spaces, under its own key. Those peers could later host her sources' spaces, and match the two by her address.
- **Cause.** The question needed the key, so that only a member got an answer. Nothing remembered who had been asked.
- **Fix.** The question goes under a throwaway key. The device's key and signature are inside it, sealed under a key that only those who know the space's ID can derive. Every other peer that is shown the key, such as a home peer, is noted in the person's list. A source's space keeps off those, or the reporter is told.
- **Options that lost.** Only remembering who was asked would leave no unseen host in a network of under about 20 peers. An anonymous question with no signature would tell anyone who knows a space's ID where it is hosted.
- **Tests.** `TestAPeerThatIsAskedForALostSpaceIsNotShownWhoAsks`, `TestAReporterIsToldIfASourcesHostHasSeenHerEverydayKey`.
- **Cost.** A mesh request has changed, so a peer of the earlier release does not answer it. In a small network the warning is more frequent. Peers that an earlier release asked are not known.
- **Still so.** Which peers an alias avoids can hint at the reporter's newsroom, as [the manual](../../docs/reporters/sources.md#who-learns-what) says (`e2e/known/source_hosts_hint_at_newsroom.py`).

## Why the hint cannot be removed

In a network of six peers with the newsroom on three, a source's space with three hosts has two choices. It takes the other three, and whoever sees them can name the newsroom's. Or it takes one of the newsroom's, whose operator then sees that the reporter's address and hours have a source.
The second is the leak that the avoidance is there to stop, and the worse one. In any network, peers that are never chosen show in enough samples, and peers that are sometimes chosen see a source.

| Option | Why it lost |
|---|---|
| Choose among all peers | The newsroom's own machines then host some of its sources |
| Avoid some random peers as well | Six peers have none to spare. In a larger network the newsroom's are still the only ones that all a newsroom's reporters avoid |
| Give all her sources the same hosts | It changes nothing with six peers, and elsewhere lets those hosts count her sources and link them |

The hint takes the hosts of several spaces that are known to be one reporter's, or a very small network.
