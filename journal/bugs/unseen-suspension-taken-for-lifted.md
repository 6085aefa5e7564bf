# A suspension that a device had not seen was taken for lifted

- **Found by** model testers of members and teams (T2, T15).
- **How it showed.** A grant just after a suspension stood, and so did one from a tablet without the list. The other way round, a suspension that had been undone struck when a space began to follow the list.
- **Cause.** A grant took the higher of the space's number and the list's, without a listing that had that number. The hosts never looked at listings.
- **Fix.** A number is taken only from a current listing, and the grant is refused if the space has a higher one. Grants from before a space followed are left alone if their person is a member now. Sparing every grant of such a member would have let one keeper's stolen device hold up a suspension.
- **Test.** `TestADeviceWithoutTheListLiftsNoSuspensionAndSaysWhatItLacks`, `TestASuspensionThatWasUndoneDoesNotStrikeWhenASpaceBeginsToFollow`.
- **Cost.** An admin who is no member cannot readmit someone whom a suspension has put out of a space that follows the list.
