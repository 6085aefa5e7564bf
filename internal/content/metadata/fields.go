package metadata

import (
	"strings"

	"harborline/internal/base/lazyre"
)

// fieldKinds says what a field gives away by its name, which the formats largely share.
var fieldKinds = byName(map[Kind]string{
	Author: `author authors creator initial-creator creator-initials lastmodifiedby printed-by manager company contributor publisher
		artist xpauthor ownername cameraownername copyright copyrightnotice rights by-line credit writer-editor captionwriter contact
		personinimage username userid refreshedby displayname initials serialnumber bodyserialnumber lensserialnumber cameraserialnumber
		from to cc bcc sender reply-to return-path delivered-to x-original-to envelope-to`,
	Location: `gpslatitude gpslongitude gpsdestlatitude gpsdestlongitude gpsareainformation gpsaltitude
		city sub-location sublocation location province-state state country received x-originating-ip`,
	Device: `make model lens lensmake lensmodel software hostcomputer creatortool producer application generator softwareagent
		user-agent x-mailer`,
	Time: `date created modified lastprinted creation-date print-date creationdate moddate createdate modifydate metadatadate datecreated
		datetimeoriginal offsettime gpsdatestamp refresheddate when`,
})

func byName[T comparable](lists map[T]string) map[string]T {
	all := map[string]T{}
	for value, names := range lists {
		for name := range strings.FieldsSeq(names) {
			all[name] = value
		}
	}
	return all
}

func setOf(names string) map[string]bool { return byName(map[bool]string{true: names}) }

// kindOf returns what a field of this name gives away, or otherwise if the name does not say.
func kindOf(name string, otherwise Kind) Kind {
	if kind, ok := fieldKinds[strings.ToLower(name)]; ok {
		return kind
	}
	return otherwise
}

// describe reports a field that describes the file.
func (p part) describe(name, value string) { p.add(kindOf(name, Detail), name, value) }

// folders matches the start of a path on someone's disk or file server, up to the file's own name.
var folders = func() *lazyre.Regexp {
	const (
		letter  = `(?:[^"'<>|]|'\pL)`
		account = `(?:Users|home)[\\/]+[^\\/"<>|]+`
		root    = `(?:file:/*(?:[a-z]:/)?|[a-z]:[\\/]+)(?:` + account + `)?|/` + account + `|\\\\\w|/(?:Volumes|media|mnt|tmp|var|root)/|\.\./`
	)
	return lazyre.New(`(?i)(^|["'\s(=])(?:` + root + `)(?:` + letter + `*[\\/])?`)
}()

// withoutFolders reports the paths in a value, which usually name the user's account, and cuts each down to the file's name.
func (p part) withoutFolders(field, value string) string {
	if !strings.ContainsAny(value, `/\`) || !folders.MatchString(value) {
		return value
	}
	p.add(Detail, field, value)
	return folders.ReplaceAllString(value, "$1")
}

// homeFolder matches an account's folder in a path that has lost its first slash, as archivers write them.
var homeFolder = lazyre.New(`(?:^|/)((?:home|Users|run/media|Documents and Settings)/[^/]+)/`)

// memberName returns the name of an archive's member for the copy. What only looks like an account's folder
// is reported and stays, since it may be a folder that the other members refer to.
func (p part) memberName(name string) string {
	name = p.withoutFolders("a member's name", name)
	if m := homeFolder.FindStringSubmatch(name); m != nil {
		p.add(Author, "a member's name", m[1])
	}
	return name
}
