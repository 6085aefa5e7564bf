package metadata

import (
	"slices"
	"strings"
	"unicode"

	"harborline/internal/base/lazyre"
)

var (
	// keywords are the plain words that Office Open XML and OpenDocument have as values of attributes.
	keywords = setOf(`above absolute accent after alignment all alphabetic always and any arabic arc arch area arrow ascending asterisk attribute auto automatic autonumber average axis
		background backgroundobjects balanced band bar base baseline before begin behind below bent between bevel bitmap black blank blue body bold bool boolean border both bottom box bracket
		brace bubble bullet button byte cached caption category cell center centered chapter char character chart checked chevron circle clear click clip closed cloud clustered col collapse
		collapsing color cols column columns combined comma command compact complex concurrent cone consecutive constant container content continue continuous corner count cover cross crossfade
		ctr cube cubic cuboid currency current custom cut cycle cylinder dark darken dash dashed data date day days decimal default deg descending diamond direction disabled dist distribute distributed doc
		document donut dot dotted double down edge edit ellipse ellipsis embed empty enabled end endnote entrance equal error even every exact exit expression external fade false fast field
		figure fill filled first fit fixed flat float flow follow footer footnote forced forever form forms formula frame freeze frozen ftr full gap general gradient graphic gray green grey greyscale
		grid group half handout hanging hash hatch hdr head header heading heart heavy hexagon hidden hide high hlink hold horizontal horz hour hours hybrid hyphen idx illustration image increment indefinite
		index information inherit inline inner input insert inset inside int integer internal interval italic item join just justify keep label landscape large last layout leave left legacy length letter level
		lighten light limit line linear lines link list listtab literal locked log logheight logwidth long low lower lpstr lpwstr ltr magenta main major manual margin margins marker master max maximum med medium
		middle min minimum minor minute minutes miter mixed mod modern mono month months multilevel multiple name named narrow never next node non none nonprinting norm normal not note notes nothing nil num number numbering
		obj object octagon odd off omit once one ooo open order ordinal orgchart other out outer outline outset outside oval over overflow overlap own page pane paragraph parallel parallelogram parent path pattern pct pentagon
		percent percentage percentile period perspective pic picture pie plain plus point portrait pres preserve prev previous print push pyramid quarter radar radial range rect rectangle red ref relative remove repeat
		replace request restart ridge right ring rnd roman root round row rows rtl same scale scatter screen script seconds section self semicolon separate separating separator seq sequence series shape shared sheet
		short show shrink sib sibling side simple single size sld slide slow small smooth sng solid space span spline split square stack stacked standard star start static stealth stop str stretch strict string
		sub subscript subtitle sum superscript surface swiss symbol system tab table tbl text textarea thick thin this thousands through tight tile time timing title top total trapezoid triangle triple true
		unchecked unchanged underscore unknown unlocked upper user val value values variable variant vert vertical view visibility visible void wave wavy weak wedge white whole wide width window wipe with word words wrap
		year years yellow yes zero zoom cyan hair clr fld dgm bwd fwd spin ppt style fillcolor opacity rotation midpoint diagonal emph entr mouseover callout transparent
		article book booklet conference email inbook incollection inproceedings journal mastersthesis misc phdthesis proceedings techreport unpublished www`)
	smallWord = lazyre.New(`[a-z]{3,}`)
)

// mayBeName reports whether a value in small letters has a word that the formats do not define. Their longer codes have capitals inside.
func mayBeName(value string) bool {
	return !strings.ContainsFunc(value, unicode.IsUpper) && !hexadecimal.MatchString(value) &&
		slices.ContainsFunc(smallWord.FindAllString(value, -1), func(word string) bool { return !keywords[word] })
}

var hexadecimal = lazyre.New(`^#[[:xdigit:]]+$|^[[:xdigit:]-]*\d[[:xdigit:]-]*$`)
