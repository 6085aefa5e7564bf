# A12: small untruths

- **Found by** a model tester of the web app.
- **How it showed.** A photo's warning showed south and west as north and east. `--until 9999-12-31` failed with an error about JSON.
- **Cause.** The tags for the directions were not read. That day ends in a year that JSON cannot hold.
- **Fix.** South and west are negative. The date is refused in plain words.
- **Test.** `TestExamine`, `TestADayWithNoEndInJSONIsRefusedPlainly`.
- **Cost.** None.
