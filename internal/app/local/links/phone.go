package links

import (
	"net/url"
	"strings"

	"harborline/schema"
)

// ParsePhoneApp returns the origin at which the phone app is served. It may be empty.
func ParsePhoneApp(text string) (string, error) {
	text = strings.TrimSuffix(text, "/")
	u, err := url.Parse(text)
	if text != "" && (err != nil || u.Host == "" || text != u.Scheme+"://"+u.Host || u.Scheme != "https" && (u.Scheme != "http" || u.Hostname() != "127.0.0.1")) {
		return "", schema.Errorf(schema.CodeInvalid, "that is not an address of the phone app").WithHint("write it as https://app.example.org, with no path")
	}
	return text, nil
}

// ForPhone returns the address that opens the phone app with an invitation or an answer, or "" if no app is known.
// A browser does not send the server what follows the #.
func ForPhone(app, text string) string {
	if app == "" {
		return ""
	}
	return app + "/#" + text
}
