//! Rewrites the OpenAPI document into the forms from which generators make working clients.
//!
//! Each rule covers the whole document, so a new route or type needs no care of its own.

use serde_json::{Map, Value, json};

/// The document, describing the same API.
pub fn portable(mut document: Value) -> Value {
    let schemas = document["components"]["schemas"].clone();
    visit(&mut document, &|fields| {
        merge_objects(fields, &schemas);
        widen_integer(fields);
        allow_new_fields(fields);
        spell_parameter(fields, &schemas);
    });
    if let Some(schemas) = document["components"]["schemas"].as_object_mut() {
        schemas.iter_mut().for_each(|(name, schema)| name_values(name, schema));
        name_nullable_unions(schemas);
    }
    visit(&mut document, &take_first_fit);
    document
}

/// Go has one namespace for the values of all enums, and several have a `rejected`.
fn name_values(name: &str, schema: &mut Value) {
    let words = name.char_indices().map(|(at, letter)| match at > 0 && letter.is_uppercase() {
        true => format!("_{letter}"),
        false => letter.to_string(),
    });
    let prefix = String::from_iter(words);
    let values = items(&schema["enum"]).filter_map(Value::as_str);
    let names = values.map(|value| format!("{prefix}_{value}").replace('-', "_").to_uppercase());
    let names = Vec::from_iter(names);
    if !names.is_empty() {
        schema["x-enum-varnames"] = names.into();
    }
}

/// A generated class for "a number or a string" throws on a null, unless its own schema allows one.
/// So an answer's field that may be null gets such a schema. A request's can be left out instead,
/// except `max`, whose null takes a ceiling away.
fn name_nullable_unions(schemas: &mut Map<String, Value>) {
    let (known, null) = (Value::Object(schemas.clone()), json!({"type": "null"}));
    let mut added = Map::new();
    for schema in schemas.values_mut() {
        let is_request = schema["additionalProperties"] == false;
        let properties = schema.get_mut("properties").and_then(Value::as_object_mut);
        for (key, field) in properties.into_iter().flatten() {
            let others = Vec::from_iter(items(&field["oneOf"]).filter(|it| **it != null));
            let &[other] = others.as_slice() else { continue };
            let (mut other, mut union) = (other.clone(), resolve(other, &known).clone());
            let Some(forms) = union.get_mut("oneOf").and_then(Value::as_array_mut) else {
                continue;
            };
            if (!is_request || key == "max")
                && let Some(name) = name_of(&other).map(|it| format!("{it}OrNull"))
            {
                forms.push(null.clone());
                other["$ref"] = format!("#/components/schemas/{name}").into();
                added.insert(name, union);
            }
            *field = other;
        }
    }
    schemas.extend(added);
}

/// Applies a rule to each schema and parameter within `value`.
fn visit(value: &mut Value, rule: &dyn Fn(&mut Map<String, Value>)) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| visit(item, rule)),
        Value::Object(fields) => {
            rule(fields);
            for (_, field) in fields.iter_mut().filter(|(name, _)| !name.starts_with("example")) {
                visit(field, rule);
            }
        }
        Value::Null | Value::Bool(_) | Value::Number(_) | Value::String(_) => {}
    }
}

fn has_type(schema: &Map<String, Value>, name: &str) -> bool {
    let is_it = |it: &Value| it == name;
    schema.get("type").is_some_and(|it| is_it(it) || items(it).any(is_it))
}

fn items(array: &Value) -> impl Iterator<Item = &Value> {
    array.as_array().into_iter().flatten()
}

fn resolve<'a>(schema: &'a Value, schemas: &'a Value) -> &'a Value {
    name_of(schema).map_or(schema, |name| &schemas[name])
}

fn name_of(reference: &Value) -> Option<&str> {
    reference["$ref"].as_str()?.rsplit('/').next()
}

/// Java reads 7 as a string too, and throws if two forms of a `oneOf` fit.
fn take_first_fit(schema: &mut Map<String, Value>) {
    if let Some(forms) = schema.remove("oneOf") {
        schema.insert("anyOf".into(), forms);
    }
}

/// Generators take any other integer for a signed one of 32 bits.
fn widen_integer(schema: &mut Map<String, Value>) {
    if has_type(schema, "integer") {
        schema.insert("format".into(), "int64".into());
        if let Some(maximum) = schema.get_mut("maximum").filter(|it| it.is_u64() && !it.is_i64()) {
            *maximum = i64::MAX.into();
        }
    }
}

/// Unless told this, a generated client throws on an answer that has gained a field.
fn allow_new_fields(schema: &mut Map<String, Value>) {
    if has_type(schema, "object") && schema.contains_key("properties") {
        schema.entry("additionalProperties").or_insert(true.into());
    }
}

/// A generated client cannot write "a number or a string" into a URL, where both are the same text.
fn spell_parameter(parameter: &mut Map<String, Value>, schemas: &Value) {
    let is_parameter = parameter.get("in").is_some_and(Value::is_string);
    let Some(schema) = parameter.get_mut("schema").filter(|_| is_parameter) else { return };
    let text = items(&resolve(schema, schemas)["oneOf"]).find(|it| it["type"] == "string");
    if let Some(text) = text.cloned() {
        *schema = text;
    }
}

/// Makes one object of an `allOf`, and of a `oneOf` whose objects differ only in which fields they have.
/// Some generated clients ignore missing fields, so every alternative would fit.
fn merge_objects(schema: &mut Map<String, Value>, schemas: &Value) {
    for keyword in ["allOf", "oneOf"] {
        let Some(parts) = schema.get(keyword) else { continue };
        let parts = items(parts).map(|part| {
            let mut part = resolve(part, schemas).as_object()?.clone();
            merge_objects(&mut part, schemas);
            part.contains_key("properties").then_some(Value::Object(part))
        });
        let Some(parts) = parts.collect::<Option<Vec<_>>>() else { continue };
        let Some(properties) = united_properties(&parts) else { continue };
        let is_required_by = |part: &Value, name| items(&part["required"]).any(|it| it == name);
        let required = Vec::from_iter(properties.keys().filter(|name| match keyword {
            "allOf" => parts.iter().any(|part| is_required_by(part, name.as_str())),
            _ => parts.iter().all(|part| is_required_by(part, name.as_str())),
        }));
        schema.remove(keyword);
        schema.insert("type".into(), "object".into());
        schema.insert("required".into(), json!(required));
        schema.insert("properties".into(), properties.into());
    }
}

/// The fields of all these objects, unless two of them give one name different types.
fn united_properties(objects: &[Value]) -> Option<Map<String, Value>> {
    let mut united = Map::new();
    for (name, schema) in objects.iter().filter_map(|it| it["properties"].as_object()).flatten() {
        let first = &*united.entry(name).or_insert_with(|| schema.clone());
        if ["$ref", "type", "enum", "oneOf", "items"].iter().any(|it| first[it] != schema[it]) {
            return None;
        }
    }
    Some(united)
}
