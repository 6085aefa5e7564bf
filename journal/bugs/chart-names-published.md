# Names in a chart were published unasked, though it did not show them

- **Found by** a model tester, on the real programs.
- **How it showed.** A reporter deleted the axis that named her sources, or made a pie with no legend. The public Word file had the names.
- **Cause.** Every value of a chart counted as text on show.
- **Fix.** A chart's words count as hidden unless an axis, a legend, a label, a table or the title is known to show them. That holds for OpenDocument too.
- **Tests.** The charts of `unshownExamples`, in `internal/content/metadata`.
- **Cost.** The newer kinds of Office chart, such as a waterfall, are asked about if the text lacks their words.
