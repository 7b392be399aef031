-- What the scripts about deadlines begin with. See deadlines.rs.
local HOLD = 4e15
local function held(at)
  return at >= 0 and at < HOLD and string.format('%.0f', at + HOLD)
end
local function retime_fields(key, fields, retimed)
  for first = 1, #fields, 4000 do
    local last = math.min(#fields, first + 3999)
    for j, old in ipairs(redis.call('HPEXPIRETIME', key, 'FIELDS', last - first + 1, unpack(fields, first, last))) do
      local field = fields[first + j - 1]
      local at = old >= 0 and retimed(old, field)
      if at then redis.call('HPEXPIREAT', key, at, 'FIELDS', 1, field) end
    end
  end
end
