//! The components of a lifted graph, from the voltages on its quotient (Gross and Tucker, *Topological Graph Theory*, 2.5).
//!
//! Following an edge changes a member's number by exclusive-or with the edge's voltage. So a closed walk in the quotient
//! leads to another member of the same fibre, and the changes that such walks can make are a vector space over bits. A
//! component of the quotient lifts to one component for each coset of that space.

use phantom_generate::LiftedPlace;
use serde::Deserialize;

use super::Quotient;
use crate::graph::Vertex;
use crate::subgraph::Subgraph;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {}

pub struct Components {
    /// For each fibre of the subgraph: its component in the quotient, and which of its members is joined to member 0 of
    /// that component's first fibre.
    fibres: Vec<Option<(u32, u32)>>,
    in_quotient: Vec<Component>,
}

/// A component of the quotient.
#[derive(Default)]
struct Component {
    /// A basis of the changes that closed walks can make. Each vector lacks the highest bits of those before it.
    basis: Vec<u64>,
    /// How many vertices each of the components has to which it lifts.
    size: u64,
}

impl Component {
    /// The same number for all of a coset, and 0 for the space itself.
    fn reduce(&self, vector: u64) -> u64 {
        self.basis.iter().fold(vector, |vector, basis| vector.min(vector ^ basis))
    }

    fn span(&mut self, vector: u64) {
        match self.reduce(vector) {
            0 => {}
            new => self.basis.push(new),
        }
    }
}

impl Components {
    pub fn new(quotient: &Quotient, graph: &Subgraph, _: Parameters) -> Self {
        let most_bits = quotient.bits.iter().copied().max().unwrap_or(0);
        let mut fibres = graph.array(None);
        let mut in_quotient = Vec::new();
        for first in graph.vertices() {
            if fibres[first].is_some() {
                continue;
            }
            let number = in_quotient.len() as u32;
            let mut component = Component::default();
            let mut members = 0;
            fibres[first] = Some((number, 0));
            let mut unvisited = vec![(first, 0)];
            while let Some((v, member)) = unvisited.pop() {
                members += quotient.members(v);
                // A walk through a small fibre forgets the bits that its members' numbers lack.
                (quotient.bits[v]..most_bits).for_each(|bit| component.span(1 << bit));
                for w in graph.neighbours(v) {
                    let reached = member ^ quotient.lift.voltage(v as u64, w as u64);
                    if let Some((_, earlier)) = fibres[w] {
                        component.span(reached ^ u64::from(earlier));
                    } else {
                        fibres[w] = Some((number, reached as u32));
                        unvisited.push((w, reached));
                    }
                }
            }
            component.size = members >> (usize::from(most_bits) - component.basis.len());
            in_quotient.push(component);
        }
        Self { fibres, in_quotient }
    }

    /// The size of the component that holds both vertices, if one does.
    #[inline]
    pub fn size_if_joined(&self, a: LiftedPlace, b: LiftedPlace) -> Option<u64> {
        let (number, a_reached) = self.fibres[a.fibre as Vertex]?;
        let (b_number, b_reached) = self.fibres[b.fibre as Vertex]?;
        let component = &self.in_quotient[number as usize];
        let change = a.member ^ b.member ^ u64::from(a_reached ^ b_reached);
        (number == b_number && component.reduce(change) == 0).then_some(component.size)
    }
}
