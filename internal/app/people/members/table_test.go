package members

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf16"

	"harborline/internal/identity"
	"harborline/schema"
)

func utf16File(text string) string {
	file := []byte{0xff, 0xfe}
	for _, unit := range utf16.Encode([]rune(text)) {
		file = append(file, byte(unit), byte(unit>>8))
	}
	return string(file)
}

func TestTablesAsSpreadsheetsSaveThem(t *testing.T) {
	const want = "José Ruiz [desk night]; Li, Bo []; "
	for name, file := range map[string]string{
		"plain":                 "Name,Teams\nJosé Ruiz,\"desk, night\"\n\"Li, Bo\",\n",
		"with a mark":           "\ufeffNAME,Email,Team\r\nJosé Ruiz,j@example.org,desk;night\r\n\"Li, Bo\",,\r\n,,\r\n",
		"with semicolons":       "Name;Address (street, number, town);Teams\r\nJosé Ruiz;Quay, 4, Portby;desk, night\r\nLi, Bo;;\r\n",
		"with an address":       "Name,Teams,Address\nJosé Ruiz,desk;night,\"4 Quay Street\nPortby, West\"\n\"Li, Bo\",,\n",
		"as Unicode text":       utf16File("Full name\tTeam 1\tTeam 2\r\nJosé\u00a0Ruiz\tdesk\tnight\r\nLi, Bo\r\n"),
		"naming its separator":  "sep=;\nFirst name;Name;Teams\nJosé;Ruiz;\"desk\nnight\"\n\n;Li, Bo;",
		"with like headings":    "Name,Member #,Member,Name 2,Display name,Team name\nJosé Ruiz,1041,yes,Pepe,jr,\"desk,night,Desk\"\n\"Li, Bo\",1042,no,,bo,\n",
		"from an old Macintosh": "Surname,Given name,Teams\rRuiz,José,desk|night|desk\rBo,\"Li,\",\r",
	} {
		table, err := readTable([]byte(file))
		var got strings.Builder
		for _, r := range table.rows {
			fmt.Fprintf(&got, "%s %v; ", r.name, r.teams)
		}
		if err != nil || got.String() != want {
			t.Errorf("%s: %q, %v", name, got.String(), err)
		}
	}
}

func TestATableWithNoHeadingHasNamesAndCards(t *testing.T) {
	card := identity.NewDevice(identity.NewRecovery()).Card()
	table, err := readTable([]byte("Ana," + card.String() + "\nBo\n"))
	if err != nil || len(table.rows) != 2 || table.rows[0].card.Person != card.Person {
		t.Fatalf("%+v, %v", table, err)
	}
	want := "\ufeffName,,Link\r\nAna," + card.String() + ",\r\nBo,,link\r\n"
	if got := string(table.withLinks([]schema.NewMember{{}, {Link: "link"}})); got != want {
		t.Errorf("with links: %q", got)
	}
}

func namesakes(n int) string {
	file := []byte("Name,Number")
	for i := range n {
		file = fmt.Appendf(file, "\nA,%d", i)
	}
	return string(file)
}

func TestABadTableIsRefusedWithItsLine(t *testing.T) {
	card := identity.NewDevice(identity.NewRecovery()).Card().String()
	for file, want := range map[string]string{
		"":                                           "names nobody",
		"Name\n":                                     "names nobody",
		"PK\x03\x04\x00\x00":                         "not text",
		"Name,Teams\nAna,desk\n,desk":                "line 3",
		"Name\nAna\nRuiz,Bo":                         "line 3: one of its columns has no heading",
		"Nom\nAna":                                   "no heading",
		"Member,Teams\nAna,desk":                     "no column of names",
		"Name,Email\nAna,a\nAna,a":                   "lines 2 and 3",
		"Ana,desk":                                   "no heading",
		"Name\n\"Ana":                                "cannot be read",
		"Name,Card\nAna," + card[:99]:                "line 2",
		"Name,Card\nAna,a@example.org":               "line 2",
		"Ana," + card + "\nBo," + card:               "lines 1 and 2",
		"Name;Teams\r\nBo;desk\r\nJos\xe9;desk":      "line 3 is not in UTF-8",
		"\ufeffName\nJosé\nRen\xe9":                  "line 3 is not in UTF-8",
		"Name,Notes\nAna,x\nBo,\"\nCy,y\nDee,\"\n":   "line 3: a quotation mark",
		"Name,Notes,Team\nBo,\",desk\nCy,\",night\n": "line 2: a quotation mark",
		"Name,Team,Notes\nBo,\",\"\n":                "line 2: a quotation mark",
		"Name\n\"Bo\nCy\"\n":                         "line 2: a quotation mark",
		"Name,Card,card\nAna,," + card:               "two columns",
		"Ana," + card + "," + card:                   "no heading",
		"Name,Team\nAna,a/b":                         "line 2",
		namesakes(MaxRows + 1):                       "more than",
	} {
		if _, err := readTable([]byte(file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: %v", file, err)
		}
	}
	if _, err := readTable([]byte(namesakes(MaxRows))); err != nil {
		t.Error(err)
	}
}

func TestATableIsReadByItsHeadingsAndTheTeamsThatThereAre(t *testing.T) {
	card := identity.NewDevice(identity.NewRecovery()).Card().String()
	for file, want := range map[string]string{
		"Name,Surname\nAna,Ruiz":                                "Ana Ruiz []",
		"Name,Surname\nAna Ruiz,Ruiz":                           "Ana Ruiz []",
		"First name,Name\nJan,Jansen":                           "Jan Jansen []",
		"First name,Name\nLi,Li":                                "Li Li []",
		"First name,Name\nJan,Jan Jansen":                       "Jan Jansen []",
		"Name,First name,Last name\nJJ,Jan,Jansen":              "Jan Jansen []",
		"Name,First name,Last name\nAna Maria Ruiz,Ana,Ruiz":    "Ana Maria Ruiz []",
		"Name,Surname\n\"Ruiz, Ana\",Ruiz":                      "Ruiz, Ana []",
		"Name,Surname\nAna Ruiz-Cole,Ruiz":                      "Ana Ruiz-Cole []",
		"Name,Address\nAna,\"4 Quay Street\nPortby, West\"":     "Ana []",
		"Name,Notes\nAna,\"tall\nBo,6'2\"":                      "a quotation mark",
		"Name,Mentor's card\nAna," + card:                       "Ana []",
		"Name,Team\nAna,Desk":                                   `Ana ["desk"]`,
		"Name,Team\nAna,\"Health, science and climate\"":        `Ana ["Health, science and climate"]`,
		"Name,Team\nAna,\"health, science and climate; night\"": `Ana ["Health, science and climate" "night"]`,
		"Name,Team\nAna,\"Health, desk\"":                       `Ana ["Health" "desk"]`,
		"Name,Team\nAna,\"Health, safety\"":                     "could be one new team or several",
	} {
		table, err := readTable([]byte(file), "desk", "Health", "Health, science and climate")
		got := fmt.Sprint(err)
		if err == nil && !table.rows[0].hasCard() {
			got = fmt.Sprintf("%s %q", table.rows[0].name, table.rows[0].teams)
		}
		if !strings.Contains(got, want) || err == nil && got != want {
			t.Errorf("%.60q: %s", file, got)
		}
	}
}
