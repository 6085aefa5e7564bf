# Hidden sections, layers and cropped edges were published unasked

- **Found by** a model tester of the clients.
- **How it showed.** Strangers got a section hidden by a condition, an invisible shape, a hidden layer, an unused field, an SVG layer hidden by a class, and all of a picture cropped in VML.
- **Cause.** The cleaner knew one spelling of each.
- **Fix.** It goes by the attribute on any element, reads style sheets for rules that hide, and reports unused fields, hidden PDF fields and embedded files. An editor's own copy inside an SVG is removed.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** More files are asked about. A style sheet with any rule that hides counts, whether or not the rule applies.
