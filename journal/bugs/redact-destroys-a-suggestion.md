# Redact destroys a suggestion for a sentence with the name

A tester (a model) suggested another wording for a sentence that named a source. After Redact it read "A suggestion for words that cannot be read here", and the preview had not listed it.

A suggestion is stored as edits of a passage in one version. The name was in the passage and in no edit, so the suggestion got no stand-in, and its version was erased.
It now gets one that suggests the same for the redacted passage. If the text no longer has that passage, the stand-in is a comment with the words that its author added.
Keeping the whole wording there was rejected, since that would bring back words of an erased version.

Test: `TestASuggestionForAPassageWithTheNameOutlastsTheRedaction`.
