package golden

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

const module = "github.com/ferrybook/mayfly/"

// A coverage is what a test's samples have exercised. It is how a field or a constant
// that is added to a format is noticed.
type coverage struct {
	fields map[string]bool            // by "package.Type.field": whether some sample sets it
	values map[string]map[string]bool // by "package.Type": the values that samples have
}

func newCoverage() *coverage {
	return &coverage{fields: map[string]bool{}, values: map[string]map[string]bool{}}
}

func (c *coverage) add(v reflect.Value) {
	switch {
	case !v.IsValid():
	case v.Kind() == reflect.Pointer, v.Kind() == reflect.Interface:
		c.add(v.Elem())
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		for i := range v.Len() {
			c.add(v.Index(i))
		}
	case v.Kind() == reflect.Map:
		for _, element := range v.Seq2() {
			c.add(element)
		}
	case !strings.HasPrefix(v.Type().PkgPath()+"/", module):
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			name := v.Type().String() + "." + field.Name
			c.fields[name] = c.fields[name] || !value.IsZero()
			c.add(value)
		}
	case v.CanInt():
		c.addValue(v.Type(), fmt.Sprint(v.Int()))
	case v.CanUint():
		c.addValue(v.Type(), fmt.Sprint(v.Uint()))
	case v.Kind() == reflect.String:
		c.addValue(v.Type(), strconv.Quote(v.String()))
	}
}

func (c *coverage) addValue(t reflect.Type, value string) {
	if c.values[t.String()] == nil {
		c.values[t.String()] = map[string]bool{}
	}
	c.values[t.String()][value] = true
}

// gaps lists the fields that no sample sets, and those constants of the package in dir
// that no sample has, though some has their type.
func (c *coverage) gaps(dir string) (gaps []string, err error) {
	for name, set := range c.fields {
		if !set {
			gaps = append(gaps, "the field "+name)
		}
	}
	constants, err := constantsIn(dir)
	for _, constant := range constants {
		if seen, pinned := c.values[constant.Type().String()]; pinned && !seen[constant.Val().ExactString()] {
			gaps = append(gaps, "the constant "+constant.Name())
		}
	}
	slices.Sort(gaps)
	return gaps, err
}

// constantsIn returns a package's constants. Reflection cannot list them.
func constantsIn(dir string) (constants []*types.Const, err error) {
	listed, err := build.ImportDir(dir, 0)
	if err != nil {
		return nil, err
	}
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range listed.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(dir, name), nil, 0)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	// Imports are not followed, so there are errors, but none in a plain list of constants.
	checker := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
	checked, _ := checker.Check(listed.Name, positions, files, nil)
	for _, name := range checked.Scope().Names() {
		if constant, ok := checked.Scope().Lookup(name).(*types.Const); ok {
			constants = append(constants, constant)
		}
	}
	return constants, nil
}
