//! Follows a page of `docs/guides` as it is written. Only the example hosts are changed, to free ports on loopback.
//!
//! A block's first line is a comment that says who runs it. In a shell block, `&` ends a command that stays running,
//! and `# exits N` one that is meant to fail. A TOML block is merged into the configs that its comment names.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use toml_edit::DocumentMut;

use crate::world::{World, four_free_ports};

#[derive(Clone)]
pub struct Guide {
    /// What is left to read.
    text: String,
    /// Where each example host is.
    addresses: BTreeMap<String, String>,
    /// Is given each command that has been typed, and who typed it.
    pub after_each: fn(&mut World, &str, &str),
}

impl Guide {
    pub fn open(name: &str) -> Self {
        Self::open_in_turn(&[name])
    }

    /// For pages that lead to each other.
    pub fn open_in_turn(names: &[&str]) -> Self {
        let path = |name| Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../docs/guides/{name}.md"));
        let text = String::from_iter(names.iter().map(|name| fs::read_to_string(path(name)).unwrap()));
        let mut addresses = BTreeMap::new();
        let words = text.split_inclusive(char::is_whitespace).map(|word| match word.trim_end() {
            host if host.ends_with(".example:7700") => {
                let free = || format!("127.0.0.1:{}", four_free_ports());
                word.replace(host, addresses.entry(host.into()).or_insert_with(free))
            }
            _ => word.into(),
        });
        Self { text: words.collect(), addresses, after_each: |_, _, _| () }
    }

    /// For a host that another page has already placed.
    pub fn place(&mut self, example: &str, address: &str) {
        self.text = self.text.replace(&self.addresses[example], address);
    }

    /// Returns what comes before the next place where the page says `words`.
    pub fn skip_to(&mut self, words: &str) -> String {
        let end = self.text.find(words).unwrap_or_else(|| panic!("the page does not say {words:?}"));
        self.text.drain(..end).collect()
    }

    /// Runs the blocks before the next place where the page says `words`. Returns what the commands printed.
    pub fn follow_until(&mut self, world: &mut World, words: &str) -> String {
        Self { text: self.skip_to(words), addresses: BTreeMap::new(), ..*self }.finish(world)
    }

    pub fn finish(self, world: &mut World) -> String {
        let mut printed = String::new();
        for block in self.text.split("```").skip(1).step_by(2) {
            let (language, block) = block.split_once('\n').unwrap();
            if !["sh", "toml"].contains(&language) {
                continue;
            }
            let (who, body) =
                block.strip_prefix("# ").expect("a block names its reader").split_once('\n').unwrap();
            let who = who.to_lowercase();
            match who.split_once(", in ") {
                Some((operator, files)) => {
                    files.split(" and ").for_each(|file| merge(world, &format!("{operator}/{file}"), body));
                }
                None => {
                    for line in commands(body) {
                        printed += &type_in(world, &who, &line);
                        (self.after_each)(world, &who, &line);
                    }
                }
            }
        }
        printed
    }
}

/// One to a line, except that a here-document stays with its command.
fn commands(block: &str) -> Vec<String> {
    let (mut lines, mut commands) = (block.lines(), Vec::new());
    while let Some(line) = lines.next() {
        commands.push(match line.ends_with("<<EOF") {
            true => {
                let document = Vec::from_iter(lines.by_ref().take_while(|line| *line != "EOF"));
                format!("{line}\n{}\nEOF\n", document.join("\n"))
            }
            false => line.into(),
        });
    }
    commands
}

pub fn type_in(world: &mut World, operator: &str, line: &str) -> String {
    *world.commands_typed.entry(operator.into()).or_default() += 1;
    if let Some(command) = line.strip_suffix(" &") {
        world.start_after_exit(operator, command);
        return String::new();
    }
    let code = line.split_once("# exits ").map_or(0, |(_, code)| code.parse().unwrap());
    let output = world.output(operator, line, code);
    let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    world.note(operator, &printed);
    printed
}

fn merge(world: &World, file: &str, block: &str) {
    let edits: DocumentMut = world.expand(block).parse().unwrap();
    world.edit(file, |config| {
        let mut config: DocumentMut = config.parse().unwrap();
        for (name, table) in edits.iter() {
            let kept = config.entry(name).or_insert_with(toml_edit::table);
            table.as_table().unwrap().iter().for_each(|(key, value)| kept[key] = value.clone());
        }
        config.to_string()
    });
}
