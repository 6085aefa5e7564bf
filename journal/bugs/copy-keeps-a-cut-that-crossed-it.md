# A copy or a publication kept what a colleague had cut before it

- **Found by** model testers.
- **How it showed.** A colleague cut a name offline, and someone copied or published the story before the cut arrived. The name stayed in the copy, and in public. Only `status` told of it.
- **Cause.** The device that made the copy watched for such a cut, and did nothing about it.
- **Fix.** It blanks the cut in its copies, leaves a file that cannot be blanked for review, and withdraws its publication (`settle/missed.go`, `latecuts/mend.go`). A blanking or a hold counts as a cut that crossed whatever was made of that copy, so it also reaches other people's copies of it.
  Whether an edit came first goes by its date. A device that learns of a publication before the time that it bears leaves a note of that, so a wrong clock does not make its later edits withdraw the story.
- **Options that lost.** Merging the edit into the copy could show its readers new words. Publishing a blanked text would keep the name in the public history, and only a person publishes a text. Letting every admin's device judge by the link would withdraw old stories at the upgrade.
- **Tests.** `internal/peer/missed_cuts_test.go`.
- **Cost.** Any word may be a name, so a rewording that was made offline before a publication withdraws it too. A wrong clock can have a later cut blanked in a copy, whose history keeps the words. With a wrong clock, a later cut by a guest, or by someone who has been offline since the publication, can withdraw that.
- **Since then** any device with both ends acts, and blanks by place: see [a copy's link is kept in the space](../links-in-the-space.md).
