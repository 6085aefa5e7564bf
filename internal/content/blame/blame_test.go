package blame

import (
	"errors"
	"strconv"
	"strings"
	"testing"
)

// kept takes saves as "person parents text", with the parents as digits or a dash. All but the
// first and the last are doomed. A person in capitals follows a gap, and the text "?" cannot be read.
func kept(lines ...string) (left string) {
	saves, texts := make([]Save, len(lines)), make([]string, len(lines))
	for i, line := range lines {
		fields := strings.SplitN(line, " ", 3)
		person := strings.ToLower(fields[0])
		saves[i], texts[i] = Save{Person: int(person[0]), AfterGap: person != fields[0], Doomed: i > 0 && i < len(lines)-1}, fields[2]
		for _, digit := range strings.Trim(fields[1], "-") {
			saves[i].Parents = append(saves[i].Parents, int(digit-'0'))
		}
	}
	Reprieve(saves, func(i int) ([]byte, error) {
		if texts[i] == "?" {
			return nil, errors.New("no key")
		}
		return []byte(texts[i]), nil
	})
	for i, s := range saves[1 : len(saves)-1] {
		if !s.Doomed {
			left += strconv.Itoa(i + 1)
		}
	}
	return left
}

func TestWhichSavesStay(t *testing.T) {
	for name, c := range map[string]struct {
		want  string
		saves []string
	}{
		"both write on":                       {"", []string{"a - .", "a 0 A.", "b 1 A.B", "a 2 AC.B", "b 3 AC.BD"}},
		"each takes out their own":            {"", []string{"a - .", "a 0 A.", "b 1 A.B", "a 2 .B", "b 3 ."}},
		"one takes out what was there before": {"", []string{"a - old.", "a 0 old.A", "b 1 .A", "a 2 .AC"}},
		"one takes out the other's":           {"2", []string{"a - .", "a 0 A.", "b 1 A.B", "b 2 .B", "a 3 C.B"}},
		"bit by bit":                          {"1", []string{"a - .", "a 0 ACE.", "b 1 AC.", "b 2 A.", "b 3 .", "a 4 .F"}},
		"a join brings its writer's removal":  {"", []string{"a - .", "b 0 .B", "a 1 A.B", "b 1 .", "a 23 AC."}},
		"a join leaves one side out":          {"1", []string{"a - .", "a 0 A.", "b 0 .B", "b 21 .B", "a 3 C.B"}},
		"a copy does not make it one's own":   {"3", []string{"a - .", "a 0 A.", "b 0 A.", "b 21 A.", "b 3 .", "a 4 C."}},
		"a gap hides who typed it":            {"1", []string{"a - .", "B 0 A.", "b 1 .", "a 2 C."}},
		"a gap hides who took it out":         {"1", []string{"a - .", "a 0 A.", "A 1 .", "a 2 C."}},
		"one cannot be read":                  {"12", []string{"a - .", "a 0 A.", "b 1 ?", "a 2 A.B", "a 3 A.BC"}},
	} {
		if got := kept(c.saves...); got != c.want {
			t.Errorf("%s: saves %q stay, want %q", name, got, c.want)
		}
	}
}
