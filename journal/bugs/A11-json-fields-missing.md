# A11: `--json` left out listed fields

- **Found by** a model tester of the clients.
- **How it showed.** `removed`, `stale`, `left_out`, `next` and others were missing when they were empty.
- **Cause.** `omitempty` in the schema.
- **Fix.** The listed lists, texts and flags are always written. Commands write a listed time or object that is absent as `null` (`cli/listed.go`). The API still leaves those out.
- **Test.** `TestListedFieldsAreThereWhenTheyAreEmpty`.
- **Cost.** Answers are a few bytes longer. A script that asks whether such a field is there has to ask whether it is `null`.
