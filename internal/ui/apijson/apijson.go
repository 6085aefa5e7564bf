// Package apijson writes the JSON that the API, the web app and the commands answer with.
package apijson

import (
	"github.com/go-json-experiment/json"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var options = json.JoinOptions(jsonv1.DefaultOptionsV1(), json.FormatNilSliceAsNull(false), json.FormatNilMapAsNull(false))

// Marshal is like that of encoding/json, but an empty list is always [] and an empty map {}, never null.
func Marshal(value any) ([]byte, error) { return json.Marshal(value, options) }
