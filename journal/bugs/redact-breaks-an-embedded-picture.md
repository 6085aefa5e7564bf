# Redact breaks a picture inside a story

A tester (a model) redacted "Li" from a Markdown story with a picture in a `data:` address. `+li/` in its base64 was blanked, and the only whole version was erased.

`phrases` now passes over such bytes. A name inside an embedded file was never found, and still is not.

Test: a row of `TestWordsAreFoundAsPeopleWriteThem`.
