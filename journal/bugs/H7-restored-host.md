# A restored host declined its spaces, or stayed alone

**Found by** a model tester.

**How it showed.** After a restore by the manual, a host with a narrowed policy never got its spaces back. A network's first peer, restored from before any admission, refused all the others.

**Cause.** Only the store said which spaces were hosted. Only the roster said who was a member.

**Fix.** The settings list the spaces that were hosted when the policy last changed, or the peer last started. Each member keeps every other's signature of its key, and shows that with its gossip (`mesh/voucher.go`).

**Test.** `TestARestoredHostTakesBackItsSpacesThoughItRefusesTheirOwnerNow` and `TestAPeerThatIsRestoredFromBeforeAnyAdmissionRejoinsItsNetwork`.

**Cost.** One request and one small write for each pair of members. A peer that was already restored and alone still needs `network admit`.
