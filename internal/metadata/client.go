package metadata

import (
	"context"
	"io"

	"harborline/client"
)

// Examine is [Inspect] for callers that have not switched yet.
func Examine(ctx context.Context, r io.Reader, size int64) (warnings []client.Warning) {
	found, err := Inspect(ctx, r, size)
	if err != nil {
		found = []Finding{{Unchecked, "the file", err.Error()}}
	}
	for _, f := range found {
		warnings = append(warnings, client.Warning{Kind: client.WarningKind(f.Kind), Field: f.Field, Value: f.Value})
	}
	return warnings
}
