-- KEYS has a position key, and then the key of each part. ARGV has the start of the position's stamp, whether to hold
-- or to release, the times between which deadlines stay held, and then the parts.
-- The reply is nil if the slot is another process's. Otherwise it has each part that is left, after its key's index.
if string.find(redis.call('GET', KEYS[1]) or '', ARGV[1], 1, true) ~= 1 then return false end
local holds, past, horizon, left = ARGV[2] == 'hold', tonumber(ARGV[3]), tonumber(ARGV[4]), {}
local function leave(i, part)
  left[#left + 1] = i
  left[#left + 1] = part
end
local function retimed(at, i, part)
  if holds then return held(at) end
  if at < HOLD or at >= 2 * HOLD then return nil end
  at = at - HOLD
  -- An expired field may be the last of a hash that the source still has, with a lifetime that would go with it.
  if at < past and part == 'k' or at >= horizon then return string.format('%.0f', at) end
  leave(i, part)
end
for i = 2, #KEYS do
  local key, kind, rest = KEYS[i], string.sub(ARGV[i + 3], 1, 1), string.sub(ARGV[i + 3], 2)
  if kind == 'k' or kind == 'a' and rest == '0' then
    local at = retimed(redis.call('PEXPIRETIME', key), i, 'k')
    if at then redis.call('PEXPIREAT', key, at) end
  end
  if kind ~= 'k' and redis.call('TYPE', key).ok == 'hash' then
    local fields = {rest}
    if kind == 'a' then
      local step = redis.call('HSCAN', key, rest, 'COUNT', 1000, 'NOVALUES')
      if step[1] ~= '0' then leave(i, 'a' .. step[1]) end
      fields = step[2]
    end
    retime_fields(key, fields, function(at, field) return retimed(at, i, 'f' .. field) end)
  end
end
return left
