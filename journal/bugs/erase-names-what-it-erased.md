# Erasing named documents as left over that it had just erased

- **Found by** a model tester of the record of requests, as a lead.
- **How it showed.** After a story had been moved to a group and back, `erase` said "Not erased" of a copy and of namesakes that no listing showed.
- **Cause.** Each place was searched for copies before the request had gone back along the moves, so the story was taken for a copy of its own history.
- **Fix.** Copies and namesakes are reported last, without those that the request destroys.
- **Test.** `TestErasingAStoryThatWasMovedToAndFroNamesOnlyWhatStays`.
