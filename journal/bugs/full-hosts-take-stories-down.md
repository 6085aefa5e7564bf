# One private write past a quota took a space's public stories down

- **Found by** a model tester.
- **How it showed.** With every host up and over its `--space-quota`, each gateway answered 404, and `follow` said that no host served the story.
- **Cause.** A host with no room is sent no versions, so it could not tell a private write that it lacked from a withdrawal. It stopped serving outsiders for either.
- **Fix.** A peer names its latest public versions to a host that says it has no room, and then each new one. The host stops serving only once it lacks one of those. It then tells the other full hosts, which the author may not reach. These are ordinary hints, so no message has changed.
- **Option that lost.** Judging only by the scope of the refused item. A full host is never offered the withdrawal, so it would go on serving the story: the test fails that way if the naming is left out.
- **Test.** `TestFullHostsServeStoriesUntilTheyLackAPublicChange`.
- **Cost.** One ID for each public document, on each connection to a full host. Any public change that a full host lacks, even a new story, still stops all of the space's stories there until it has room.
