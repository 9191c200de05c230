//! Reshapes the derived schemas of enums, so that generators make a named type of each variant.

use serde_json::{Map, Value, json};

type Schemas = Map<String, Value>;

/// `Event` becomes one union, in which each kind has the common fields beside its `type` and `data`.
pub fn flatten_events(schemas: &mut Schemas) {
    let common = schemas["Event"]["allOf"][1].clone();
    let kinds = ["EventBody", "Notice"].map(|name| schemas.remove(name).expect("an event refers to it"));
    let kinds = kinds.iter().flat_map(|union| list(&union["oneOf"]));
    // The derived schema takes the untagged notices for a kind of their own.
    let kinds = kinds.filter(|kind| name_of(kind) != Some("notice")).map(|kind| {
        let mut kind = kind.clone();
        kind["required"] = list(&common["required"]).iter().chain(list(&kind["required"])).cloned().collect();
        for (field, schema) in common["properties"].as_object().into_iter().flatten() {
            kind["properties"][field] = schema.clone();
        }
        kind
    });
    schemas.insert("Event".into(), json!({"oneOf": kinds.collect::<Value>()}));
}

/// `Gateway` gets the variant `GatewayNode`, whose unnamed content is `GatewayNodeData`.
pub fn name_variants(schemas: &mut Schemas) {
    let mut named = Schemas::new();
    let mut take_out = |name: String, schema: &mut Value| {
        let reference = json!({"$ref": format!("#/components/schemas/{name}")});
        named.insert(name, std::mem::replace(schema, reference));
    };
    for (union, schema) in schemas.iter_mut() {
        for variant in schema.get_mut("oneOf").and_then(Value::as_array_mut).into_iter().flatten() {
            let Some(name) = name_of(variant).map(|name| format!("{union}{}", pascal_case(name))) else {
                continue;
            };
            let fields = variant["properties"].as_object_mut().into_iter().flat_map(Map::values_mut);
            fields
                .filter(|field| field["type"] == "object")
                .for_each(|field| take_out(format!("{name}Data"), field));
            take_out(name, variant);
        }
    }
    for (name, schema) in named {
        assert!(schemas.insert(name, schema).is_none(), "a variant has the name of another type");
    }
}

/// Its `type`, or else its one field. A variant that is only a word has neither.
fn name_of(variant: &Value) -> Option<&str> {
    variant["properties"]["type"]["enum"][0].as_str().or(variant["required"][0].as_str())
}

fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn pascal_case(name: &str) -> String {
    name.split('_').map(|word| word[..1].to_uppercase() + &word[1..]).collect()
}
