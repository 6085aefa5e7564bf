# A 65th device pushed another off the card

- **Found by** a tester, which is a model.
- **How it showed.** The other device got no new spaces.
- **Cause.** Nothing refused the link, and a card keeps 64 devices.
- **Fix.** Linking is refused once the person has 64 live devices that have been online.
- **What remains.** `recover` is not refused, and the 129th retirement still pushes one off the card.
- **Test.** `TestADevicePastTheCapIsRefused`.
