package document

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"unicode"
)

// ErrBadPath is wrapped by every refusal of a path.
var ErrBadPath = errors.New("bad path")

// CheckPath accepts a relative, slash-separated UTF-8 path that cannot climb
// out of a folder or act on a terminal. Paths are compared byte for byte: case
// and Unicode normalization are kept. A name that only some filesystems refuse,
// such as one with a colon, is allowed.
func CheckPath(path string) error {
	var problem string
	switch {
	case len(path) > MaxPath:
		problem = fmt.Sprintf("it is longer than %d bytes", MaxPath)
	case path == "." || !fs.ValidPath(path):
		problem = `use UTF-8 names joined by "/", with no leading or trailing "/" and no "." or ".."`
	case strings.Contains(path, `\`):
		problem = `use "/" between names, and no backslash`
	case strings.ContainsFunc(path, isControl):
		problem = "it has a control character"
	case longestName(path) > MaxName:
		problem = fmt.Sprintf("a name in it is longer than %d bytes", MaxName)
	default:
		return nil
	}
	return fmt.Errorf("%w %.200q: %s", ErrBadPath, path, problem)
}

// isControl includes the overrides that make "gpj.exe" read as "exe.jpg".
func isControl(r rune) bool { return unicode.IsControl(r) || r == '\u202d' || r == '\u202e' }

func longestName(path string) (longest int) {
	for name := range strings.SplitSeq(path, "/") {
		longest = max(longest, len(name))
	}
	return longest
}
