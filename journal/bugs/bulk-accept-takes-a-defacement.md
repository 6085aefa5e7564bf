# Accepting all disputed work took a defacement too, unasked

- **Found by** a model tester.
- **How it showed.** In a space without hosts, three saved stories and an edit from after the removal were all disputed. `set-aside accept --all-disputed` made all four current, and named none.
- **Cause.** The command showed nothing and asked nothing.
- **Fix.** It lists each version with its author, date and path, and asks. A script needs `--yes`.
- **Test.** The end of `e2e/setaside_test.go`.
- **What is left.** The saved stories are still disputed. Without hosts no message orders them against the removal.
