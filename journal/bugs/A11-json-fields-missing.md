# A11: `--json` left out listed fields

- **Found by** a model tester of the clients.
- **How it showed.** `removed`, `stale`, `left_out`, `next` and others were missing when they were empty.
- **Cause.** `omitempty` in the schema.
- **Fix.** The listed lists, texts and flags are always written. The manual names the times and objects that can be absent.
- **Test.** `TestListedFieldsAreThereWhenTheyAreEmpty`.
- **Cost.** Answers are a few bytes longer.
