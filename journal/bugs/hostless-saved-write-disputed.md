# Without hosts, a write that was saved before a removal was disputed

- **Found by** a model tester.
- **How it showed.** A writer saved three stories on a colleague's device while the owner was cut off. The owner then removed her. After the heal the three had no text, just like a fourth that she had defaced afterwards.
- **Cause.** Dates go by hosts' clocks, so nothing ordered a write and a cut in a space without hosts.
- **Fix.** The colleague's device calls the remover's and says how long it has had each version. The remover's vouches for those that are surely older than its cut (`replicate/witness.go`). An age shows nobody what a clock reads.
- **Tests.** `sim/hostless_order_test.go`.
- **Cost.** Up to 64 KB of memory for each space without hosts. The document can be disputed for the seconds until the two have met.
- **What is left** is under [what stays disputed](../what-stays-disputed.md).
