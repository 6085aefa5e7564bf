# A12: small untruths

- **Found by** a model tester of the web app.
- **How it showed.** A photo's warning showed south and west as north and east. `--until 9999-12-31` failed with an error about JSON. Publishing a withdrawn story was called an update.
- **Cause.** The tags for the directions were not read. That day ends in a year that JSON cannot hold. A withdrawal counted as an earlier version.
- **Fix.** South and west are negative. The date is refused in plain words. Only a copy that is up is updated.
- **Test.** `TestExamine`, `TestADayWithNoEndInJSONIsRefusedPlainly`, `TestPublishingAWithdrawnStoryIsNoUpdate`.
- **Cost.** None.
- **The rest of that list.** A retired device was offered a new space and told to retire others. "carl" was shown as "Carl". Someone with a space was not told that another had used their invitation.
  An erased name stayed in an open dialog, and a restored story had two names. The tests are in `browser/truths_test.go` and `TestADeviceIsLinkedAndALostOneIsRecoveredAndRetired`.
  A source's last page now says that nothing of the visit is kept, since a request to link the computer, made before it, does stay.
