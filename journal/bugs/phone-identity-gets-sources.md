# An identity that began on a phone got sources' keys

A model found this by reading. A phone that starts an identity has an unconfined chain. A laptop that it linked made a key of each alias for every unconfined device, and so for the phone.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| Mark the phone's certificate, and seal no alias to it | A thief links a device of his own below it, which looks like the honest laptop |
| Have the laptop take over with the recovery code, and confine the phone | The app made that code and showed it. Each alias's secret is sealed to it |
| Seal aliases to a second code, made on a computer | The one recovery code would no longer bring back sources' spaces |
| Let no identity start on a phone | A reporter with only a phone could not join |
| **Mark the person, and give a marked person no alias** | Chosen. The cost is a second identity for someone who starts on a phone and later meets sources |

## The fix

A code that the app makes starts with eight fixed bytes. Such a code sets a spare bit in the header of every chain that it certifies. All signatures cover the header, so no device can clear the bit, and a recovered device has it too.

A marked person cannot invite a source or inherit a source's space, and ignores aliases on their list. Others refuse them as a trustee or heir, since a share is sealed to the recovery code.

A source's space from before aliases is under the everyday key, so it could also be chosen for a linked phone, or shared with a marked person. Both are now refused.

The tests are in `internal/peer/confined_test.go`, with `TestAPhoneStartsOnlyIdentitiesThatSaySo` and `TestNoDeviceCanHideThatItsPersonBeganInABrowser`.

## What remains

The mark is set by the app's own code. Take two histories. In one, the real program on a computer makes an identity and answers a laptop's request. In the other, a forged app on a phone runs the same steps with the same random bytes. The laptop receives the same bytes in both. In the first it must allow sources, and let the recovery code bring them back. The same holds for a forged app that prints a computer's request, unless the user chooses spaces for it.

Only the user knows which machine it was. Refusing all identities that cannot prove where they began would refuse every one.

Someone who has copied the recovery code can also sign chains without the bit. The person's own devices keep their chains and make no alias, unless he also supplies the answer that links one of them.
