# The workbook behind a chart was published

- **Found by** a model tester of the clients.
- **How it showed.** A chart of two totals came with a column of names.
- **Cause.** The embedded workbook was cleaned as a file that is on show.
- **Fix.** The chart keeps the values that it draws, and loses the workbook and the series that are filtered out. Other embedded files are asked about.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** A published chart's data cannot be edited.
