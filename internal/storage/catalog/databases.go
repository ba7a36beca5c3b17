package catalog

import (
	"errors"
	"slices"
	"strings"

	"github.com/parcelbright/tidewater/internal/base/failure"
	"github.com/parcelbright/tidewater/internal/base/hlc"
	"github.com/parcelbright/tidewater/internal/data/schema"
)

// A database is a namespace. Below the public API, a collection or an alias
// in any database but the default one has the name "database.name".

// DefaultDatabase always exists.
const DefaultDatabase = "default"

// maxDatabases is as in Milvus, and does not count the default one.
const maxDatabases = 64

// Database is one database's definition.
type Database struct {
	Name string `json:"Name"`
	// ID is one more than the version of the catalog that created it.
	ID         uint64            `json:"ID"`
	Created    hlc.Timestamp     `json:"Created,omitempty"`
	Properties map[string]string `json:"Properties,omitempty"`
	// MaxCollections, unless nil, limits how many collections it may have.
	MaxCollections *int `json:"MaxCollections,omitempty"`
	// LastSet has the last call that set or dropped each property. It needs compat.Fenced.
	LastSet map[string]Drop `json:"LastSet,omitempty"`
}

// ErrNoDatabase is matched by the error for a database that does not exist.
var ErrNoDatabase = errors.New("database not found")

// JoinName returns the full name of a collection or an alias.
func JoinName(database, name string) string {
	if database == DefaultDatabase {
		return name
	}
	return database + "." + name
}

// SplitName is the reverse of JoinName.
func SplitName(full string) (database, name string) {
	database, name, found := strings.Cut(full, ".")
	if !found {
		return DefaultDatabase, full
	}
	return database, name
}

// CheckName refuses what is not a result of JoinName.
func CheckName(full string) error {
	database, name := SplitName(full)
	if JoinName(database, name) != full {
		return failure.Invalid.Errorf("a collection of the default database is named without it: %q", name)
	}
	if err := schema.CheckName("collection", name); err != nil {
		return err
	}
	return schema.CheckName("database", database)
}

// AllDatabases returns the databases, oldest first.
func (c *Catalog) AllDatabases() []Database {
	if len(c.Databases) == 0 {
		return []Database{{Name: DefaultDatabase, ID: 1}}
	}
	return c.Databases
}

// Database returns the database with a name.
func (c *Catalog) Database(name string) (Database, error) {
	for _, database := range c.AllDatabases() {
		if database.Name == name {
			return database, nil
		}
	}
	return Database{}, failure.Invalid.Errorf("%w[database=%.255s]", ErrNoDatabase, name)
}

// In returns the collections of a database.
func (c *Catalog) In(database string) (collections []*Collection) {
	for _, def := range c.Collections {
		if own, _ := SplitName(def.Name); own == database {
			collections = append(collections, def)
		}
	}
	return collections
}

// CheckRoom refuses a catalog in which def's database has too many collections.
func (c *Catalog) CheckRoom(def *Collection) error {
	name, _ := SplitName(def.Name)
	database, err := c.Database(name)
	if limit := database.MaxCollections; limit != nil && len(c.In(name)) > *limit {
		return failure.Invalid.Errorf("database %q is limited to %d collections", name, *limit)
	}
	return err
}

// CreateDatabase adds a database, and gives it an ID.
func (c *Catalog) CreateDatabase(database Database) error {
	if _, err := c.Database(database.Name); err == nil {
		return failure.Exists.Errorf("database %q", database.Name)
	}
	if len(c.AllDatabases()) > maxDatabases {
		return failure.Invalid.Errorf("a cluster may have %d databases beside the default one", maxDatabases)
	}
	database.ID = c.Version + 1
	c.Databases = append(c.AllDatabases(), database)
	return nil
}

// AlterDatabase lets edit change a database's properties.
func (c *Catalog) AlterDatabase(name string, edit func(*Database) error) error {
	if _, err := c.Database(name); err != nil {
		return err
	}
	c.Databases = c.AllDatabases()
	return edit(&c.Databases[slices.IndexFunc(c.Databases, func(d Database) bool { return d.Name == name })])
}

// DropDatabase removes an empty database, if there is one, and records the call among DatabaseDrops.
func (c *Catalog) DropDatabase(name string, call uint64) error {
	if name == DefaultDatabase {
		return failure.Invalid.Errorf("the default database cannot be dropped")
	}
	if left := c.In(name); len(left) > 0 {
		return failure.Invalid.Errorf("database %q is not empty; first drop its %d collections, such as %q", name, len(left), left[0].Name)
	}
	c.Databases = slices.DeleteFunc(c.Databases, func(d Database) bool { return d.Name == name })
	c.RecordDrop(DatabaseDropName(name), call)
	return nil
}

// DatabaseDrops is DropsOf for a database.
func (c *Catalog) DatabaseDrops(name string) []Drop { return c.DropsOf(DatabaseDropName(name)) }

// DatabaseDropName returns the name under which a database's drops are recorded.
func DatabaseDropName(database string) string { return database + "." }
