package api

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"
	"time"

	"harborline/client"
)

// fill sets everything in v that JSON can see, to a depth that ends recursive types.
func fill(v reflect.Value, depth int) {
	switch kind := v.Kind(); {
	case !v.CanSet() && kind != reflect.Struct || depth == 0:
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(time.Date(2026, 5, 4, 3, 2, 1, 500, time.UTC)))
	case kind == reflect.String:
		v.SetString("a \"b\" \\ <é> \n \u2028 \U0001F4F0")
	case kind == reflect.Bool:
		v.SetBool(true)
	case v.CanInt():
		v.SetInt(-7)
	case v.CanUint():
		v.SetUint(7)
	case v.CanFloat():
		v.SetFloat(0.7)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), depth-1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), depth-1)
	case kind == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key, depth)
		fill(value, depth-1)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case kind == reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, depth)
		}
	}
}

func TestAnEventsLineIsWhatEncodingJSONWrites(t *testing.T) {
	for depth := range 3 {
		var event client.Event
		var got, want bytes.Buffer
		fill(reflect.ValueOf(&event).Elem(), depth)
		if err := json.NewEncoder(&want).Encode(event); err != nil {
			t.Fatal(err)
		}
		for _, chunk := range event.Chunks {
			want.Write(chunk.Data)
		}
		if appendEvent(&got, &event); got.String() != want.String() {
			t.Errorf("got %swant %s", &got, &want)
		}
	}
}
