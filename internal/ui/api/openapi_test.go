package api

import (
	"bytes"
	"encoding/json"
	"flag"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/invopop/jsonschema"

	"harborline/client"
)

var update = flag.Bool("update", false, "rewrite openapi.json from the routes")

type object = map[string]any

// TestOpenAPIMatchesRoutes derives the description from the route table and
// the client's types and comments, and compares it with the one that is served.
func TestOpenAPIMatchesRoutes(t *testing.T) {
	want := describeAPI(t)
	if *update {
		if err := os.WriteFile("openapi.json", want, 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	if !bytes.Equal(openAPI, want) {
		t.Fatal("openapi.json is out of date: run go test ./internal/ui/api -run OpenAPI -update")
	}
}

// schemas collects the types that the routes mention.
type schemas struct {
	reflector jsonschema.Reflector
	named     jsonschema.Definitions
}

func newSchemas(t *testing.T) *schemas {
	t.Helper()
	s := &schemas{named: jsonschema.Definitions{}}
	s.reflector = jsonschema.Reflector{Anonymous: true, AllowAdditionalProperties: true, Mapper: func(of reflect.Type) *jsonschema.Schema {
		switch of {
		case reflect.TypeFor[client.Duration]():
			return &jsonschema.Schema{Type: "string", Examples: []any{"1.5s"}}
		case reflect.TypeFor[client.Level]():
			return &jsonschema.Schema{Type: "string", Enum: []any{client.None, client.Hold, client.Read, client.Commenter, client.Write, client.Admin}}
		case reflect.TypeFor[client.State]():
			return &jsonschema.Schema{Type: "string", Enum: []any{client.Pending, client.Local, client.Saved, client.Replicated}}
		case reflect.TypeFor[client.SyncState]():
			return &jsonschema.Schema{Type: "string", Enum: []any{client.InSync, client.Comparing, client.Behind, client.Offline, client.Standby}}
		}
		return nil
	}}
	if err := s.reflector.AddGoComments("harborline/internal/ui/api", "../../../schema"); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *schemas) content(b body) object {
	if b.value == nil {
		return object{b.contentType: object{}}
	}
	schema := s.reflector.Reflect(b.value)
	for name, named := range schema.Definitions {
		s.named[name] = named
	}
	schema.Definitions, schema.Version = nil, ""
	if b.contentType == client.ContentFrames {
		schema.Description = "JSON lines of this form, each followed directly by as many raw bytes as its sizes add up to."
	}
	return object{b.contentType: object{"schema": schema}}
}

func (s *schemas) operation(r route) object {
	responses := object{
		"200":     object{"description": "Done.", "content": s.content(r.out)},
		"default": object{"$ref": "#/components/responses/Failure"},
	}
	if r.waits {
		responses["202"] = object{"description": "Done here, but the state was not reached in time.", "content": s.content(r.out)}
	}
	name := strings.NewReplacer("/v1/", "-", "/", "-", ".", "-").Replace(r.path)
	op := object{"operationId": strings.ToLower(r.method) + name, "summary": r.summary, "responses": responses}
	if r.in.contentType != "" {
		op["requestBody"] = object{"content": s.content(r.in)}
	}
	var params []object
	for _, p := range r.params {
		params = append(params, object{"name": p.name, "in": "query", "description": p.about, "required": p.required, "schema": object{"type": "string"}})
	}
	if params != nil {
		op["parameters"] = params
	}
	return op
}

func describeAPI(t *testing.T) []byte {
	t.Helper()
	s, paths := newSchemas(t), map[string]object{}
	for _, r := range allRoutes() {
		if paths[r.path] == nil {
			paths[r.path] = object{}
		}
		method := strings.ToLower(r.method)
		if paths[r.path][method] != nil {
			t.Errorf("two routes for %s %s", r.method, r.path)
		}
		paths[r.path][method] = s.operation(r)
	}
	failure := object{"description": "Failed.", "content": s.content(jsonBody[client.Failure]())}
	text, err := json.MarshalIndent(object{
		"openapi": "3.1.0",
		"info": object{
			"title": "Harborline", "version": "1",
			"description": "The API of one running peer, served on the Unix socket " + client.SocketName + " in its home.",
		},
		"paths":      paths,
		"components": object{"schemas": s.named, "responses": object{"Failure": failure}},
	}, "", " ")
	if err != nil {
		t.Fatal(err)
	}
	return append(bytes.ReplaceAll(text, []byte("#/$defs/"), []byte("#/components/schemas/")), '\n')
}
