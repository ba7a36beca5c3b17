// Samples prints the encoding of each of some messages, with every field set. The test that runs it supplies the list.
package main

import (
	"fmt"
	"hash/crc32"
	"reflect"

	"github.com/parcelbright/tidewater/internal/base/codec"
)

// maxDepth ends a type that contains itself.
const maxDepth = 8

func main() {
	for _, message := range messages {
		value := reflect.ValueOf(message).Elem()
		fill(value, "", 0)
		fmt.Printf("%v encodes as %x\n", value.Type(), codec.Marshal(message.(codec.Encoder)))
	}
}

// noBody stands for a message within another. That has a sample of its own.
type noBody struct{}

func (noBody) Encode(*codec.Writer) {}
func (noBody) Decode(*codec.Reader) {}

// fill derives each value from its field's name, so that swapping two fields changes the bytes. Every list has one element.
func fill(v reflect.Value, name string, depth int) {
	n := crc32.ChecksumIEEE([]byte(name))%100 + 2
	switch {
	case !v.CanSet() || depth > maxDepth:
	case name == "Dim":
		v.SetInt(1)
	case v.Kind() == reflect.Interface && reflect.TypeFor[noBody]().Implements(v.Type()):
		v.Set(reflect.ValueOf(noBody{}))
	case v.CanInt():
		v.SetInt(int64(n))
	case v.CanUint():
		v.SetUint(uint64(n))
	case v.CanFloat():
		v.SetFloat(float64(n))
	case v.Kind() == reflect.Bool:
		v.SetBool(n%2 == 0)
	case v.Kind() == reflect.String:
		v.SetString(name)
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0), name, depth+1)
	case v.Kind() == reflect.Array && v.Len() > 0:
		fill(v.Index(0), name, depth+1)
	case v.Kind() == reflect.Pointer:
		target := reflect.New(v.Type().Elem())
		fill(target.Elem(), name, depth+1)
		if !target.Elem().IsZero() { // Otherwise only its own package can make one.
			v.Set(target)
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			fill(v.Field(i), v.Type().Field(i).Name, depth)
		}
	}
}
