package schema

import "cmp"

// TreeWritten is the result of moving or deleting a folder of a scope, which is all the documents whose paths begin with its name and a slash.
type TreeWritten struct {
	Documents []Written `json:"documents"`
	// State is the least that they have all reached.
	State State `json:"state"`
	Outstanding
}

// Check returns an error of [CodeTimeout] if a write, or the withdrawal of a public copy, fell short of what was to be waited for.
func (t TreeWritten) Check(opts WriteOptions) (err error) {
	trouble := ""
	for _, w := range t.Documents {
		err, trouble = cmp.Or(err, w.Takedown.Check(opts.Wait)), cmp.Or(trouble, w.Trouble)
	}
	return cmp.Or(err, opts.Explain(t.State, trouble), t.Err())
}

// Selection is what to copy: a document, a folder if its path ends in a slash, or with no path all of a scope but its groups.
type Selection struct {
	Doc
	// Query, if set, picks instead all that a search finds in the scope, or with no scope anywhere.
	Query string `json:"query,omitempty"`
}
