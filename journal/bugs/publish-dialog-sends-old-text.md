# The Publish dialog published a text that had since been redacted

- **Found by** a model tester.
- **How it showed.** A colleague cut a name while the dialog was open. Publish made the old text public.
- **Cause.** The dialog named the version that it had examined, and never asked whether that was still current.
- **Fix.** It asks first, and refuses if the document has changed (`static/publish.js`). Publishing the newer text instead would make public what nobody had looked at.
- **Test.** `TestATextThatChangesBehindThePublishDialogIsNotPublished`.
- **Cost.** A document cannot be published from the app while a colleague keeps typing in it.
