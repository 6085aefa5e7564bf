package home

// Logs names the directories whose logs cannot be fetched again, each from when it has been made. It is kept outside them,
// so that one which is missing differs from one that never was. Releases up to 0.5.0 named none.
type Logs struct{ table Table[string, bool] }

// LoadLogs reads them. A running peer has one copy.
func LoadLogs(h *Home) (Logs, error) {
	table, err := LoadTable[string, bool](h, "logs.json")
	return Logs{table}, err
}

// Expects reports whether a directory of the home has had a log.
func (l Logs) Expects(dir string) bool { return l.table.Get()[dir] }

// Expect durably notes that it has one.
func (l Logs) Expect(dir string) error { return l.table.Put(dir, true) }

// Forget undoes that.
func (l Logs) Forget(dir string) error { return l.table.Delete(dir) }
