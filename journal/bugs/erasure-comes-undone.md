# An erasure came undone

- **Found by** testers, which are models.
- **How it showed.** An admin's erasure of a version was given up if the next version was erased first. Without hosts, an erasure that an owner's device had agreed to ended when its signer left.
- **Cause.** Hosts waited for a salvage for the version after the next, which needed none and so got none. Without hosts, only a live signer backed an order.
- **Fix.** What was salvaged for a version counts for its descendants. Hosts wait 5 s for any other salvage, and then carry an admin's order out and keep the blobs in doubt.
  Without hosts, an agreed order outlasts every cut whose signer had agreed to it. Any other cut stops it, since a removed admin's order looks the same.
- **Tests.** `TestErasuresOfNeighbouringVersionsAreBothCarriedOut`, `TestHostsCarryOutAnAdminsErasureThoughNoEraserSeesToALaterEdit`, `TestWithoutHostsAnAgreedErasureOutlastsItsSigner`.
