package bootmem

import (
	"os"
	"testing"
	"time"
)

func TestANoteIsRecalledOnlyIfTheMachineHasRunOn(t *testing.T) {
	for name, c := range map[string]struct {
		passed stamp
		then   func(*file)
		want   string
	}{
		"a minute later":             {passed: stamp{time.Minute, time.Minute}, want: "new text"},
		"after a sleep":              {passed: stamp{time.Minute, time.Second}},
		"after a reboot":             {passed: stamp{time.Minute, -time.Hour}},
		"with both clocks set back":  {passed: stamp{-time.Minute, -time.Minute}},
		"a day later":                {passed: stamp{24 * time.Hour, 24 * time.Hour}},
		"once it is erased":          {then: func(f *file) { f.Keep(nil) }},
		"if others could write it":   {then: func(f *file) { _ = os.Chmod(f.path, 0o666) }},
		"after a change that failed": {then: func(f *file) { _ = f.kept.Close(); f.Amend([]byte("end")) }},
	} {
		dir, now := t.TempDir(), stamp{1000 * time.Hour, 2 * time.Hour}
		clocks := func() stamp { return now }
		f := open(dir, "name", clocks)
		f.Keep([]byte("old text"))
		if f.Amend([]byte("new")); c.then != nil {
			c.then(f)
		}
		now = stamp{now.Wall + c.passed.Wall, now.Awake + c.passed.Awake}
		if got := open(dir, "name", clocks).Recall(); string(got) != c.want {
			t.Errorf("%s: it reads %q", name, got)
		}
	}
}
