#pragma once

namespace weft {

// What a host's paths to one leaf can take from it without overloading any of them.
struct PathRoom {
  // The part of its own link's rate that each host of the leaf can have on the usable paths, if all
  // want them at once and use them evenly. It is 1 or more while enough are left, or all.
  double share = 1;

  // The mean load of the paths in use, as a part of the busiest one's.
  double evenness = 1;

  // The most of its link's rate that the receiver should be offered: see Timing::last_hop_share.
  double last_hop = 1;
};

}  // namespace weft
