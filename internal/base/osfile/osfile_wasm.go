package osfile

// Free is unknown, since a browser does not tell a page its true quota.
func Free(string) (bytes int64, known bool) { return 0, false }

// MakePrivate has nothing to do: a browser keeps each site's files to itself.
func MakePrivate(string) error { return nil }
