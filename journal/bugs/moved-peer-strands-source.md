# A source's space stayed offline after the community peers had moved

**Found by** a model tester.

**How it showed.** After `serve --peer NEW-CARD` the reporter's own spaces synced, and her source's did not. The source could not return with her link and `--peer`.

**Cause.** An alias got its peers only when it was made. For the source, the link's old address replaced the one that she had typed.

**Fix.** An alias that reaches no home peer, while the everyday identity does, is given peers in the way that its first were chosen. For a source who keeps nothing, a typed address comes before the link's.

**Test.** `TestASourcesSpaceFollowsTheOnlyCommunityPeerToItsNewAddress`.

**Cost.** Such an alias may ask a few more community peers for the directory, under a throwaway key. It can take 30 s longer than the reporter's other spaces.
