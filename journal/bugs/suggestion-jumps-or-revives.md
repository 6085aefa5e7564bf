# A suggestion jumped to another person, or brought a name back

Found by testers, which are models. With its section cut, a suggestion could be accepted at the same sentence about someone else. Another put back a name that had been added and cut after it was made.

A passage was taken to be wherever its words and a few bytes around them stood once. And cut words were looked for only in the version that the suggestion was made on.

The place that is found is now checked. No like passage in either text may agree better on either side, and no name may have replaced another above it. The result passes [the last check](../last-check.md).

Tests: `TestASuggestionStaysWithItsOwnPassage` and `TestASuggestionBringsBackNoNameThatCameAndWentAfterIt`.
