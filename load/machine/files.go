package machine

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harborline/internal/base/osfile"
	"harborline/load/report"
)

// state is what a machine needs to resume after it stopped without warning.
type state struct {
	// Start is the start time that was asked for, which tells one run from another.
	Start time.Time
	// Alive is the last time in the plan at which the machine is known to have run.
	Alive   time.Duration
	Summary report.Summary
}

func (m *machine) statePath() string { return filepath.Join(m.dirs.Records, "state.json") }

// makeDirs makes the run's folders, or finds those of the run that it resumes.
func (m *machine) makeDirs() (resumed *state, err error) {
	data, records := m.DataDir, m.Dir
	if data == "" {
		data = m.Dir
	}
	if records == "" {
		records = memoryDir() // so that they do not share the peers' fsyncs
	}
	if m.dirs.Records, err = m.makeDir(records, "records"); err != nil {
		return nil, err
	}
	if m.dirs.Data, err = m.makeDir(data, "peers"); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(m.dirs.History(), 0o700); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(m.statePath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	resumed = new(state)
	if err == nil {
		err = json.Unmarshal(text, resumed)
	}
	if err != nil {
		return nil, fmt.Errorf("resume the run (--dir must be on a disk that keeps its writes): %w", err)
	}
	if !resumed.Start.Equal(m.Start) || resumed.Summary.Plan != m.summary.Plan {
		return nil, fmt.Errorf("%s holds another run; delete it and %s, or pick another --dir", m.dirs.Records, m.dirs.Data)
	}
	return resumed, nil
}

func (m *machine) makeDir(parent, kind string) (string, error) {
	if parent == "" {
		parent = os.TempDir()
	}
	parent, err := filepath.Abs(parent)
	if err != nil {
		return "", err
	}
	if m.OutsideFaults {
		dir := filepath.Join(parent, fmt.Sprintf("harborline-%s-%d", kind, m.Index))
		return dir, os.MkdirAll(dir, 0o700)
	}
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "harborline-"+kind+"-")
}

// removeDirs deletes the run's folders, unless they are wanted or the run may yet resume.
func (m *machine) removeDirs(finished bool) error {
	if m.Keep || m.OutsideFaults && !finished {
		m.say("kept the records in %s and the peers in %s", m.dirs.Records, m.dirs.Data)
		return nil
	}
	return errors.Join(os.RemoveAll(m.dirs.Data), os.RemoveAll(m.dirs.Records))
}

func (m *machine) saveState() error {
	m.mu.Lock()
	text, err := json.Marshal(state{m.Start, m.now(), m.summary})
	m.mu.Unlock()
	if err != nil {
		return err
	}
	return osfile.Replace(m.statePath(), bytes.NewReader(text), osfile.Cached)
}
