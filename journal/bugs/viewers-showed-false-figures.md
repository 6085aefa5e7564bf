# The viewers showed figures that the file never had

**Fixed.** Found by testers, who are models.

| What showed | Cause | Now |
|---|---|---|
| "5900" for 500 changed to 900, "102" for 10², a struck "not" as text, a table with no columns | The viewers used the words that search reads, which have no formatting | Each reader passes a `pen` with its text, and `put` alone decides how that is shown. That holds for RTF, HTML, Word, slides, OpenDocument and cells |
| Cells split at a decimal comma, or swallowed after a quote | The separator was guessed from the first line, and `encoding/csv` reads a stray quote on to the next one | The separator is the one that most rows agree on, and a tie is shown as text. A cell is quoted only if its closing quote ends it |
| A comment as a part of its cell's value | It was read as one more paragraph | Comments are listed on a sheet of their own |
| 1927 and 2027 alike | excelize prints two digits for Excel's usual date | Every year has four |

Tests: `TestATextIsShownWithWhatChangesItsMeaning` and `TestATableHasTheCellsThatWereWritten`.
