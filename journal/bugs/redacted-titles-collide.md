# Two redacted titles collide

A tester (a model) redacted two interviews that were named after their subjects. Both became `[...].md`, so one was listed as the other's conflict copy, and a later Redact took them for one story.

Nothing checked that the new title was free. If another document has had it, a number now follows the first blank, as in `[...] 2.md`. One number serves a story and all its copies.

With a number, a colleague's device cannot read the name off the title alone, and goes by the text. Two devices that are apart can still choose one title, as for any new document.

Test: `TestRedactedTitlesStayApart`.
