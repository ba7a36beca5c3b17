package catalog

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/codec"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A definition is stored in catalogs, backups and exports, by every release. They all pass through the methods here.

// plainCollection is Collection without those methods.
type plainCollection Collection

// legacySchemaNote is in the Notes of every definition that a release up to ef1d3e8 wrote.
const legacySchemaNote = "schema"

// UnmarshalJSON reads a definition from any release.
func (c *Collection) UnmarshalJSON(data []byte) (err error) {
	c.unread, err = unmarshal(data, (*plainCollection)(c))
	if _, legacy := c.Notes[legacySchemaNote]; err != nil || !legacy {
		return err
	}
	c.unread = nil // Its unknown fields are ones that have been retired.
	// An import could store notes that do not parse. Such a collection is left without a declared
	// schema, which the API refuses, so that it cannot make the whole catalog unreadable.
	migrated := *c
	migrated.Notes = maps.Clone(c.Notes)
	if migrated.migrateNotes() == nil {
		*c = migrated
	}
	return nil
}

// MarshalJSON refuses a definition that was not read in full, since what it lacks would be erased.
func (c Collection) MarshalJSON() ([]byte, error) {
	if c.unread != nil {
		return nil, fmt.Errorf("collection %q was %w: %v", c.Name, codec.ErrTooNew, c.unread)
	}
	return json.Marshal(plainCollection(c))
}

// unmarshal is json.Unmarshal into a zeroed v. It also returns an error that names a field which v has no place for, if there is one.
func unmarshal[T any](data []byte, v *T) (unread, err error) {
	var zero T
	*v = zero
	strict := json.NewDecoder(bytes.NewReader(data))
	strict.DisallowUnknownFields()
	unread = strict.Decode(v)
	if unread == nil {
		return nil, nil
	}
	*v = zero
	return unread, json.Unmarshal(data, v)
}

// migrateNotes moves what earlier releases kept in Notes to the fields that now hold it.
func (c *Collection) migrateNotes() (err error) {
	c.Indexes, c.LastRemovals = map[string]Index{}, map[Removal]Drop{}
	for key, note := range c.Notes {
		indexName, isIndex := strings.CutPrefix(key, "index/")
		switch {
		case key == legacySchemaNote:
			c.Declared = note
		case key == "consistency":
			c.Consistency = note
		case key == "released":
			c.Released = note != ""
		case isIndex:
			var index Index
			err = errors.Join(err, json.Unmarshal([]byte(note), &index))
			c.Indexes[indexName] = index
		case Removal(key) == Release || Removal(key) == IndexDrop:
			var last Drop
			err = errors.Join(err, json.Unmarshal([]byte(note), &last))
			c.LastRemovals[Removal(key)] = last
		default:
			continue
		}
		delete(c.Notes, key)
	}
	return errors.Join(err, c.numberFields())
}

// numberFields gives the fields of an earlier release's schema the IDs that it showed to clients.
func (c *Collection) numberFields() error {
	var declared struct {
		Fields []struct {
			Name string         `json:"name"`
			ID   schema.FieldID `json:"fieldID,string"`
		} `json:"fields"`
	}
	if err := json.Unmarshal([]byte(c.Declared), &declared); err != nil {
		return err
	}
	ids := map[string]schema.FieldID{}
	for _, f := range declared.Fields {
		ids[f.Name] = f.ID
	}
	s := &c.Schema
	s.Key.ID, s.VectorID = ids[s.Key.Name], ids[s.Vector]
	for i := range s.Attrs {
		s.Attrs[i].ID = ids[s.Attrs[i].Name]
	}
	if dynamic := s.DynamicAttr(); dynamic >= 0 {
		s.Attrs[dynamic].ID = s.NextFieldID()
	}
	return nil
}
