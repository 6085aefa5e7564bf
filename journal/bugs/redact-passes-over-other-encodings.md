# Redact passes over a version in another encoding

A tester (a model) had a table in Windows-1251 in a story's history. Redact was confirmed, and a colleague still read the name there.

A text that is not UTF-8 is searched as Windows-1252, and was counted as read. So was a web page or a mail that its parser could read only in part. Both are now listed as not searched.

Test: `TestAVersionInAnotherEncodingIsListedAsNotSearched`.
