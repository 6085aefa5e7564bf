# A 65th device pushed another off the card

- **Found by** a tester, which is a model.
- **How it showed.** The other device got no new spaces.
- **Cause.** Nothing refused the link, and a card keeps 64 devices.
- **Fix.** Linking and `device renew` are refused once the person has 64 live devices that have been online. A device that meets a full card stays off it. It says so, `recover` is refused there, and it can retire another to make room.
  A retirement that would push another off the card is refused too. One that covers others frees their places, so a thief who fills the card can still be retired.
- **What remains.** Two devices that are apart can each take the last place. A merge then keeps those nearest the person's key.
- **Tests.** `TestADevicePastTheCapIsRefused`, `TestARecoveryPastTheCapPushesNoDeviceOffTheCard`, `TestARetirementPastTheCapIsRefusedUnlessItFreesPlaces`.
