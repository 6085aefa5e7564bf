package api

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline/client"
)

var (
	spaceParam   = param{"space", "A space, by name or ID.", true}
	scopeParam   = param{"scope", "SPACE[/GROUP...], each part by name or ID.", true}
	targetParam  = param{"target", "SCOPE or SCOPE:PATH.", true}
	versionParam = param{"version", "A version's ID, or a unique start of it. Default: the current version.", false}

	docParams = []param{
		scopeParam,
		{"path", "The document's path. Give this or resource.", false},
		{"resource", "The document's ID.", false},
	}
	waitParams = []param{
		{"wait", "The state to wait for: pending, local, saved (default) or replicated.", false},
		{"timeout", "How long to wait, such as 5s. Default: 30s.", false},
	}
	writeParams = slices.Concat(docParams, waitParams, []param{
		{"base", "The version that was edited. If another is current, the answer is a conflict.", false},
		{"fork", "true: write on base even if it is no longer current.", false},
		{"merge", "Further parent versions, separated by commas.", false},
		{"create", "true: answer with a conflict if the path is taken.", false},
		{"time", "The modification time to record, in RFC 3339. Default: now.", false},
		{"size", "The content's size in bytes, so that too much is refused before it is sent.", false},
		{"executable", "true: the document is a program.", false},
	})
)

// optional returns p as a parameter that may be left out.
func (p param) optional(about string) param { return param{p.name, p.about + " " + about, false} }

// with returns params and more, in a new slice.
func with(params []param, more ...param) []param { return slices.Concat(params, more) }

func (c *call) doc() client.Doc {
	return client.Doc{Scope: c.query.Get("scope"), Path: c.query.Get("path"), Resource: c.query.Get("resource")}
}

// parse reads a query parameter into v, if it is present and no earlier one has failed.
func parse[T any](c *call, failure *error, name, example string, v *T, from func(string) (T, error)) {
	text := c.query.Get(name)
	if text == "" || *failure != nil {
		return
	}
	var err error
	if *v, err = from(text); err != nil {
		*failure = client.Errorf(client.CodeInvalid, "%q is not a valid %s", text, name).WithHint("an example is %s", example)
	}
}

func (c *call) flag(failure *error, name string) (on bool) {
	parse(c, failure, name, "true", &on, strconv.ParseBool)
	return on
}

func (c *call) writeOptions() (opts client.WriteOptions, err error) {
	opts.Wait = client.State(c.query.Get("wait"))
	opts.Base = c.query.Get("base")
	if merge := c.query.Get("merge"); merge != "" {
		opts.Merge = strings.Split(merge, ",")
	}
	opts.Fork = c.flag(&err, "fork")
	opts.Create = c.flag(&err, "create")
	opts.Confirmed = c.flag(&err, "confirmed")
	opts.Answers = c.query.Get("answers")
	opts.KeepMetadata = c.flag(&err, "keep_metadata")
	opts.BringBack = c.flag(&err, "bring_back")
	opts.Executable = c.flag(&err, "executable")
	parse(c, &err, "size", "1048576", &opts.Size, func(s string) (int64, error) { return strconv.ParseInt(s, 10, 64) })
	parse(c, &err, "timeout", "30s", &opts.Timeout, time.ParseDuration)
	parse(c, &err, "time", time.RFC3339, &opts.Time, func(s string) (time.Time, error) { return time.Parse(time.RFC3339, s) })
	return opts, err
}
