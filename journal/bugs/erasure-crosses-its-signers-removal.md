# An erasure that crossed its signer's removal was undone, or could be backdated

- **Found by** a developer, which is a model, by reading an earlier fix. Simulations showed all three cases.
- **How it showed.** Without hosts, an agreed erasure ended when a device that had not heard of it removed its signer. With hosts, it ended when the owner removed the signer and the hosts together.
  And someone who had left could erase from a copy of her home, next to an owner's device that had not heard of her leaving.
- **Cause.** Neither an order nor a record has a date, so "erased, then removed" looked the same as "removed, then erased". A leaver's own signature was taken as proof of the first.
- **Fix.** Consents and devices' reports are dated, and an owner's device notes when each cut came (`replicate/erasure_late.go`). Without hosts, an owner's device that had the cut first refuses the order.
  With the hosts gone, the remover carries it out if most of one roster had, and a member who stays had followed before the cut.
  At first it counted the hosts of the cut's time. A model tester showed that those can include the owner's new host, which never had the order, so a leaver's erasure was undone. So was one whose signer was removed after the hosts.
  A model tester found three more ways to undo an agreed one. The space got a host: such an order now stays with the owners' devices. A colleague became an owner: without hosts, every device now stores when a cut came. The consent was of release 0.6.0: it is now signed again with a date.
- **Options that lost.** Believing any consent would let a removed admin erase next to an owner's forgotten laptop. Believing the dismissed hosts alone would let a removed admin who ran the host destroy the space at any later time.
- **What remains.** If no remaining member's device had reported it with a date, only removed peers speak for the order, and it is not carried out. The owner gets the same items if they signed it all after their removal. Devices give no such report in a space of over 1,024, and a source's gives no date.
- **No design removes that.** If the abandoned hosts never return, every remaining peer holds just what it would if nobody had erased anything. If one returns, to obey it would let a removed admin and a seized host destroy any document later. Calling an erasure confirmed only once a colleague's device has it would only change the word: it would be lost all the same, and no erasure could finish while colleagues are away. For a host that returns, this [was refuted](../limits-tried.md#those-that-were-refuted).
- **Cost.** The two dates come from two devices' clocks. One that is wrong by more than the gap between the erasure and the removal decides wrongly.
- **Tests.** `sim/erase_late_test.go`.
