-- Decodes Weft's header, as docs/wire-format.md lays it out, and the commonest bodies.
--     tshark -X lua_script:tools/wireshark/weft.lua -r weft.pcapng
-- or copy this file to ~/.local/lib/wireshark/plugins/.

local weft = Proto("weft", "Weft")

local UDP_PORT, VERSION, HEADER_BYTES, NO_PATH = 22342, 5, 48, 0xffff
local LANES, PLANES = 16, 8
local KINDS = { [0] = "data", "open", "ack", "abort", "message", "probe", "loss report", "notice",
                "warning", "progress query", "progress report", "scout", "reference", "path check",
                "challenge", "response", "membership" }
local STANDINGS = { [0] = "open", "not submitted", "completed", "disputed" }
local CAUSES = { [0] = "stall", "lost ranks" }
local TIERS = { "leaf", "spine", "controller" }

local fields = {}
local function declare(constructor, name, title, ...)
  fields[name] = constructor("weft." .. name, title, ...)
end

declare(ProtoField.string, "route", "Segments left")
declare(ProtoField.string, "source", "Source")
declare(ProtoField.string, "destination", "Destination")
declare(ProtoField.uint8, "version", "Version", base.DEC, nil, 0xf0)
declare(ProtoField.uint64, "session", "Session", base.HEX)
declare(ProtoField.uint32, "counter", "Counter")
declare(ProtoField.uint8, "key_number", "Key number", base.DEC, nil, 0xc0)
declare(ProtoField.bool, "wants_ack", "Wants an acknowledgement", 8, nil, 0x20)
declare(ProtoField.uint8, "kind", "Kind", base.DEC, KINDS, 0x1f)
declare(ProtoField.uint8, "lane", "Lane", base.DEC, nil, 0xf0)
declare(ProtoField.uint8, "attempt", "Attempt", base.DEC, nil, 0x0f)
declare(ProtoField.uint16, "path", "Path")
declare(ProtoField.uint8, "rack_plane", "Within a rack, in plane")
declare(ProtoField.uint16, "length", "Length")
declare(ProtoField.uint64, "stream_id", "Stream id", base.HEX)
declare(ProtoField.uint64, "offset", "Offset")
declare(ProtoField.uint32, "sent_at", "Sent at (16 ns)")
declare(ProtoField.bytes, "tag", "Tag")
declare(ProtoField.bytes, "payload", "Payload")
declare(ProtoField.uint64, "group", "Group", base.HEX)
declare(ProtoField.uint64, "open.sequence", "Sequence")
declare(ProtoField.uint16, "open.ordinal", "Ordinal")
declare(ProtoField.uint8, "ack.standing", "Standing", base.DEC, STANDINGS, 0x03)
declare(ProtoField.uint64, "ack.stream_id", "Receiver's stream id", base.HEX)
declare(ProtoField.uint64, "ack.received", "Slots received")
declare(ProtoField.uint8, "ack.busy_ports", "Busy ports", base.HEX)
declare(ProtoField.uint8, "ack.receipts", "Receipts")
declare(ProtoField.uint16, "receipt.path", "Receipt's path")
declare(ProtoField.uint16, "receipt.count", "Receipt's packets")
declare(ProtoField.uint8, "notice.purpose", "Purpose")
declare(ProtoField.uint8, "notice.plane", "Plane", base.DEC, nil, 0xe0)
declare(ProtoField.uint8, "warning.cause", "Cause", base.DEC, CAUSES)
declare(ProtoField.uint16, "warning.culprit", "Culprit")
declare(ProtoField.string, "warning.symptom", "Symptom")
declare(ProtoField.uint8, "abort.code", "Error code")
declare(ProtoField.uint16, "abort.culprit", "Culprit", base.HEX)
declare(ProtoField.string, "abort.message", "Error")
weft.fields = fields

-- The leading fields of each kind's body, and their sizes. A size of -1 takes the rest, and bytes
-- without a name are passed over.
local BODIES = {
  open = { { "group", 8 }, { "open.sequence", 8 }, { "open.ordinal", 2 } },
  ack = { { "ack.standing", 1 }, { "ack.stream_id", 8 }, { false, 9 }, { "ack.received", 8 }, { false, 6 },
          { "ack.busy_ports", 1 }, { "ack.receipts", 1 } },
  notice = { { "notice.purpose", 1 }, { false, 4 }, { "notice.plane", 1 } },
  warning = { { "group", 8 }, { "warning.culprit", 2 }, { "warning.symptom", -1 } },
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

local function add_body(tree, body, kind)
  tree:add(fields.payload, body)
  local place = 0
  for _, field in ipairs(BODIES[kind] or {}) do
    local size = field[2] < 0 and body:len() - place or field[2]
    if size == 0 or place + size > body:len() then return end
    if field[1] then tree:add(fields[field[1]], body(place, size)) end
    place = place + size
  end
end

-- They end an acknowledgement, so it must have been captured whole.
local function add_receipts(tree, body)
  if body:len() < 34 then return end
  local size = body(0, 1):bitfield(3, 1) == 1 and 10 or 8
  local first = body:len() - size * body(33, 1):uint()
  if first < 34 then return end
  for place = first, body:len() - size, size do
    local path, count = body(place + 2, 2):bitfield(6, 10), 1
    if size == 10 then
      path = path + 1024 * body(place + 8, 2):bitfield(0, 6)
      count = 1 + body(place + 8, 2):bitfield(6, 10)
    elseif path >= 1024 - PLANES then
      path = path + NO_PATH - 1023
    end
    tree:add(fields["receipt.path"], body(place, size), path)
    tree:add(fields["receipt.count"], body(place, size), count)
  end
end

function weft.dissector(bytes, packet, root)
  if bytes:len() < HEADER_BYTES or bytes(0, 1):bitfield(0, 4) ~= VERSION then return 0 end
  local tree = root:add(weft, bytes())
  local route, source = nodes_in(destination_address().range), nodes_in(source_address().range)
  local destination = route:match("[^>]*$")
  local kind = KINDS[bytes(12, 1):bitfield(3, 5)] or "unknown"
  local length = bytes:len() - HEADER_BYTES

  tree:add(fields.route, route):set_generated()
  tree:add(fields.source, source):set_generated()
  tree:add(fields.destination, destination):set_generated()
  tree:add(fields.version, bytes(0, 1))
  tree:add(fields.session, bytes(0, 8), bytes(0, 8):uint64():band(UInt64.max():rshift(4)))
  tree:add(fields.counter, bytes(8, 4))
  tree:add(fields.key_number, bytes(12, 1))
  tree:add(fields.wants_ack, bytes(12, 1))
  tree:add(fields.kind, bytes(12, 1))
  tree:add(fields.lane, bytes(13, 1))
  tree:add(fields.attempt, bytes(13, 1))
  local plane = NO_PATH - bytes(14, 2):uint()
  if plane < PLANES then
    tree:add(fields.rack_plane, bytes(14, 2), plane)
  else
    tree:add(fields.path, bytes(14, 2))
  end
  tree:add(fields.stream_id, bytes(16, 8))
  tree:add(fields.offset, bytes(24, 8))
  tree:add(fields.sent_at, bytes(32, 4))
  tree:add(fields.tag, bytes(36, 12))
  tree:add(fields.length, length):set_generated()
  if length > 0 then add_body(tree, bytes(HEADER_BYTES), kind) end
  if kind == "warning" then tree:add(fields["warning.cause"], bytes(23, 1)) end
  if kind == "ack" and length > 0 and bytes:len() == bytes:reported_len() then
    add_receipts(tree, bytes(HEADER_BYTES))
  end

  packet.cols.protocol = "Weft"
  packet.cols.src = source
  packet.cols.dst = destination
  packet.cols.info = string.format("%s via %s, offset %s, %d bytes", kind, route,
    tostring(bytes(24, 8):uint64()), length)
  return bytes:len()
end

for lane = 0, LANES - 1 do
  DissectorTable.get("udp.port"):add(UDP_PORT + lane, weft)
end
