-- Decodes Weft's header, as docs/wire-format.md lays it out, and the commonest bodies.
--     tshark -X lua_script:tools/wireshark/weft.lua -r weft.pcapng
-- or copy this file to ~/.local/lib/wireshark/plugins/.

local weft = Proto("weft", "Weft")

local HEADER_BYTES, TAG_BYTES, NO_SPINE = 40, 8, 0xffff
local KINDS = { [0] = "data", "open", "ack", "abort", "message", "probe", "suspicion", "notice",
                "warning", "progress query", "progress report" }
local STANDINGS = { [0] = "open", "not submitted", "completed" }
local TIERS = { "leaf", "spine", "controller" }
local STAMPS = { "uplink", "downlink", "last_hop" }

local fields = {}
local function declare(constructor, name, title, ...)
  fields[name] = constructor("weft." .. name, title, ...)
end

declare(ProtoField.string, "route", "Segments left")
declare(ProtoField.string, "source", "Source")
declare(ProtoField.string, "destination", "Destination")
declare(ProtoField.uint8, "version", "Version")
declare(ProtoField.bool, "trimmed", "Trimmed")
declare(ProtoField.double, "delay.uplink", "Delay at the uplink (us)")
declare(ProtoField.double, "delay.downlink", "Delay at the downlink (us)")
declare(ProtoField.double, "delay.last_hop", "Delay at the last hop (us)")
declare(ProtoField.bool, "wants_ack", "Wants an acknowledgement", 8, nil, 0x80)
declare(ProtoField.uint8, "kind", "Kind", base.DEC, KINDS, 0x7f)
declare(ProtoField.uint8, "attempt", "Attempt")
declare(ProtoField.uint16, "spine", "Spine")
declare(ProtoField.uint16, "length", "Length")
declare(ProtoField.uint64, "stream_id", "Stream id", base.HEX)
declare(ProtoField.uint64, "offset", "Offset")
declare(ProtoField.uint64, "header_tag", "Header tag", base.HEX)
declare(ProtoField.uint64, "payload_tag", "Payload tag", base.HEX)
declare(ProtoField.bytes, "payload", "Payload")
declare(ProtoField.uint64, "group", "Group", base.HEX)
declare(ProtoField.uint64, "open.sequence", "Sequence")
declare(ProtoField.uint16, "open.lane", "Lane")
declare(ProtoField.uint8, "ack.standing", "Standing", base.DEC, STANDINGS, 0x0f)
declare(ProtoField.uint64, "ack.stream_id", "Receiver's stream id", base.HEX)
declare(ProtoField.uint8, "abort.code", "Error code")
declare(ProtoField.uint16, "abort.culprit", "Culprit", base.HEX)
declare(ProtoField.string, "abort.message", "Error")
weft.fields = fields

-- The leading fields of each kind's body, and their sizes. A size of -1 takes the rest.
local BODIES = {
  open = { { "group", 8 }, { "open.sequence", 8 }, { "open.lane", 2 } },
  ack = { { "ack.standing", 1 }, { "ack.stream_id", 8 } },
  abort = { { "group", 8 }, { "abort.code", 1 }, { "abort.culprit", 2 }, { "abort.message", -1 } },
}

local source_address, destination_address = Field.new("ipv6.src"), Field.new("ipv6.dst")

local function node_name(bits)
  if bits >= 0x8000 then return "host" .. (bits - 0x8000) end
  local tier = TIERS[math.floor(bits / 0x1000)]
  return tier and tier .. (bits % 0x1000) or string.format("0x%04x", bits)
end

-- The nodes that follow an address's 32-bit block.
local function nodes_in(address)
  local names = {}
  for place = 4, 14, 2 do
    local bits = address(place, 2):uint()
    if bits == 0 then break end
    names[#names + 1] = node_name(bits)
  end
  return table.concat(names, ">")
end

local function microseconds(stamp)
  local size = (stamp % 1024) * 2 ^ (math.floor(stamp / 1024) % 32) / 1000
  return stamp >= 32768 and -size or size
end

local function add_body(tree, body, kind)
  tree:add(fields.payload, body)
  local place = 0
  for _, field in ipairs(BODIES[kind] or {}) do
    local size = field[2] < 0 and body:len() - place or field[2]
    if size == 0 or place + size > body:len() then return end
    tree:add(fields[field[1]], body(place, size))
    place = place + size
  end
end

function weft.dissector(bytes, packet, root)
  if bytes:len() < HEADER_BYTES or bytes(0, 1):uint() ~= 1 then return 0 end
  local tree = root:add(weft, bytes())
  local route, source = nodes_in(destination_address().range), nodes_in(source_address().range)
  local destination = node_name(bytes(10, 2):uint())
  local kind = KINDS[bytes(8, 1):uint() % 128] or "unknown"

  tree:add(fields.route, route):set_generated()
  tree:add(fields.source, source):set_generated()
  tree:add(fields.destination, bytes(10, 2), destination)
  tree:add(fields.version, bytes(0, 1))
  tree:add(fields.trimmed, bytes(1, 1))
  for hop, name in ipairs(STAMPS) do
    tree:add(fields["delay." .. name], bytes(2 * hop, 2), microseconds(bytes(2 * hop, 2):uint()))
  end
  tree:add(fields.wants_ack, bytes(8, 1))
  tree:add(fields.kind, bytes(8, 1))
  tree:add(fields.attempt, bytes(9, 1))
  if bytes(12, 2):uint() ~= NO_SPINE then tree:add(fields.spine, bytes(12, 2)) end
  tree:add(fields.length, bytes(14, 2))
  tree:add(fields.stream_id, bytes(16, 8))
  tree:add(fields.offset, bytes(24, 8))
  tree:add(fields.header_tag, bytes(32, 8))
  if bytes:len() >= HEADER_BYTES + TAG_BYTES then
    tree:add(fields.payload_tag, bytes(HEADER_BYTES, TAG_BYTES))
  end
  if bytes:len() > HEADER_BYTES + TAG_BYTES then
    add_body(tree, bytes(HEADER_BYTES + TAG_BYTES), kind)
  end

  packet.cols.protocol = "Weft"
  packet.cols.src = source
  packet.cols.dst = destination
  packet.cols.info = string.format("%s%s via %s, offset %s, %d bytes", kind,
    bytes(1, 1):uint() ~= 0 and " (trimmed)" or "", route, tostring(bytes(24, 8):uint64()),
    bytes(14, 2):uint())
  return bytes:len()
end

DissectorTable.get("ip.proto"):add(253, weft)
