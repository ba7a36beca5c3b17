package parquetio

import (
	"errors"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/parcelbright/tidewater/internal/data/schema"
)

// This file reads the values of Array, Timestamp and Geometry fields.

// takeElement adds one value of a list column to the row's array.
func (c *column) takeElement(v parquet.Value) error {
	// The definition levels count down from an element to a null element, an empty list and a null list.
	emptyList := c.leaf.MaxDefinitionLevel - 1
	if c.leaf.Node.Optional() {
		emptyList--
	}
	switch level := v.DefinitionLevel(); {
	case level < emptyList:
		return nil
	case level == emptyList:
		c.into.Type = schema.Array
		return nil
	case level < c.leaf.MaxDefinitionLevel:
		return errors.New("an array cannot hold a null")
	}
	element, err := convert(c.plain(v), c.field.Element)
	*c.into = schema.Value{Type: schema.Array, Bytes: schema.AppendAttrs(c.into.Bytes, []schema.Value{element})}
	return err
}

// scalar reads the value of a field that is not an array.
func (d *decoder) scalar(c *column, v parquet.Value) (schema.Value, error) {
	plain := c.plain(v)
	switch text, isText := plain.(string); {
	case isText && c.field.Type == schema.Geometry:
		return schema.ParseGeometry(text)
	case isText && c.field.Type == schema.Timestamp:
		return schema.ParseTimestamp(text, d.schema.Zone())
	case plain != nil && c.field.Type == schema.Timestamp:
		return d.timestamp(c, v.Int64())
	}
	return convert(plain, c.field.Type)
}

// timestamp reads a count in its column's unit. A time without a zone is in the collection's.
func (d *decoder) timestamp(c *column, count int64) (schema.Value, error) {
	kind := timestampType(c.leaf.Node.Type().LogicalType())
	if kind == nil {
		return schema.Value{}, errors.New("the column has no unit of time; make it a timestamp, or text in ISO 8601")
	}
	unit := kind.Unit.Value.Duration()
	perSecond := int64(time.Second / unit)
	t := time.Unix(count/perSecond, count%perSecond*int64(unit)).UTC()
	if t.Year() < 0 || t.Year() > 9999 {
		return schema.Value{}, errors.New("the time is outside the years 0 to 9999")
	}
	if !kind.IsAdjustedToUTC {
		t = time.Date(t.Year(), t.Month(), t.Day(), t.Hour(), t.Minute(), t.Second(), t.Nanosecond(), d.schema.Zone())
	}
	return schema.TimestampValue(t), nil
}

func timestampType(logical *format.LogicalType) *format.TimestampType {
	if logical == nil {
		return nil
	}
	kind, _ := logical.Value.(*format.TimestampType)
	return kind
}
