package locate

import "testing"

func TestNoPartOfAPathMayBeBlank(t *testing.T) {
	for name, blank := range map[string]bool{"a.md": false, "port/ a.md": false, "  ": true, "port/\u200b": true, " /a.md": true, "port/\u00a0/a.md": true} {
		if IsBlank(name) != blank {
			t.Errorf("IsBlank(%q) is %v", name, !blank)
		}
	}
}
