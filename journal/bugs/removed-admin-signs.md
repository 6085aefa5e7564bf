# A removed admin could withdraw a story for good

- **Found by** reading.
- **How it showed.** She keeps the key that a link commits to. With one hostile host, her false withdrawal was taken by every follower, though the other hosts served the story. With a high serial, it or a false text also kept out every true version after it.
- **Cause.** A follower took a withdrawal from any one host, and never went back to a lower serial.
- **Fix.** A version that most of the link's own hosts offer is certain, and replaces whatever was taken from fewer. Only certain versions bound how far back a follower goes. Hosts that a search found have no say in this, or any two peers could hide a true withdrawal.
- **Test.** `TestMostOfALinksHostsOverruleWhatARemovedAdminSigned`.
- **Cost.** A follower who reaches most hosts takes a withdrawal only once it is confirmed.

## What no design removes

A follower who hears only from the hostile host can still be given her text or withdrawal, until most of the link's hosts answer again or the follower gets a newer link.

Take two histories. In one she is still an admin, and publishes a correction. In the other she was removed, and signs the same correction. The host sends the same bytes in both, since she had every key before her removal, and it leaves out whatever came after.
The follower must take the first, so it takes the second. That holds for any way of signing.

| Tried, by reasoning | Why it fails |
|---|---|
| A new key at each removal, signed by the old one or by the owners | The host leaves it out |
| Rights that end unless they are renewed | She has them until then, and can date her text back for a new follower. Refusing old dates takes every story down whenever no owner is online |
| Most hosts sign each version | The follower knows only the link's hosts. With one host it is the hostile one. A chain of later hosts can be cut short in the same way, and leads nowhere once most of the first are lost |
| Take nothing without most of the link's hosts | A link must outlive its hosts, and a true withdrawal must not wait for dead ones |

The same goes for one host with a withdrawal against one with the text: either could be the liar. The follower takes the withdrawal, since that exposes nobody.
