# Office files, drawings and Markdown hid names that were published unasked

**Fixed.** Found by testers, who are models.

| Where the name was | Cause | Now |
|---|---|---|
| Text in its background's colour; a cell in 1-point type, on the palette's black, or white by a condition | Each look was compared with a list of bad ones | Colours are resolved through the palette and the theme. An ink is compared with every ground that may lie behind it |
| A cell whose format prints another word | Only empty formats counted | A format must print the value |
| A string that no cell uses; a building block | All text in a known part counted as shown | They count as kept, and not as shown |
| A link to a file or a chat | Only web links were looked at | All that lead out of the file are |
| A bookmark `_Interview_Name`; a picture `Name 2024` | Any name with a leading underscore or a final number counted as the program's | Only the names that programs are known to give do |
| Under a box in an SVG; in a Markdown comment | Not looked at | Asked about. An SVG's shape whose outline is not worked out may be anywhere |

Cleaned copies have the same bytes as before. Test: `TestANameIsAskedAboutWhereverAFileHidesIt`.

Of 46 Word, Excel and OpenDocument files, most made from LibreOffice's templates, the same 16 pass with no question before and after. Of 24 presentations, 17 passed before and 15 do now: two are asked about for the colour of a placeholder on a master. No SVG files were measured.
