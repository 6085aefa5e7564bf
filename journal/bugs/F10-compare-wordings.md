# F10: Compare wordings doubled or dropped paragraphs

**Found by** a model tester (browser).

**How it showed.** A choice doubled a paragraph, or took a moved one out and could not put it back.

**Cause.** The rival text came from a second merge with other inputs. The page cut the comparison at line ends, and found a passage only by its own words, which an empty one lacks.

**Fix.** The rival is the same blend with the loser's side of each clash (`merge.Choices`). The server cuts the passages at whole sentences, and the page finds one by its place, or by its surroundings once the text has changed.

**Test.** `TestAMergeOfProseKeepsWhatEachSideDid`, and `TestAClashAndItsChoicesLeaveTheRestAlone` in a browser.

**Cost.** A version in the API's history has a new field, `after_gap`.
