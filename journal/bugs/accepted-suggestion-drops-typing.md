# Accepting a suggestion dropped a colleague's letters

Found by testers, which are models, with someone typing in the same paragraph 60 ms away.

An accepted suggestion was a plain version, and those count as made apart, so it clashed with the typing.

It now says when it was made, and is judged as typing is.

Test: `TestAcceptingASuggestionDropsNothingThatAColleagueIsTyping`.
