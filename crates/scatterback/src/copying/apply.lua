-- KEYS has each slot's position key, followed by the keys that the commands use there.
-- ARGV has the new stamp and the number of slots; for each slot the expected stamp, the new position and
-- the index of its last key; and then each command, after the number of its words.
local stamp, slots, owned = ARGV[1], tonumber(ARGV[2]), {}
local function count(first, last)
  local sum = 0
  for at = first, last, 4000 do
    sum = sum + redis.call('EXISTS', unpack(KEYS, at, math.min(last, at + 3999)))
  end
  return sum
end
local first = 1
for slot = 1, slots do
  local old, last = redis.call('GET', KEYS[first]) or '', tonumber(ARGV[3 * slot + 2])
  local found, keys = string.match(old, '^(%S+) (%S+)')
  if found ~= ARGV[3 * slot] then return old end
  owned[slot] = keys - count(first + 1, last)
  first = last + 1
end
local at, words, refusal = 3 * slots + 3, #ARGV, nil
while at <= words do
  local last = at + ARGV[at]
  -- A switch may have released the deadlines with which a held one is about to be compared.
  if ARGV[at + 1] == 'HPEXPIREAT' and (ARGV[at + 4] == 'GT' or ARGV[at + 4] == 'LT') then
    pcall(retime_fields, ARGV[at + 2], {unpack(ARGV, at + 7, last)}, held)
  end
  local reply = redis.pcall(unpack(ARGV, at + 1, last))
  if type(reply) == 'table' and reply.err then
    stamp, refusal = 'refused', ARGV[at + 1] .. ' ' .. string.sub(ARGV[at + 2], 1, 80) .. ': ' .. reply.err
    break
  end
  at = last + 1
end
first = 1
for slot = 1, slots do
  local last = tonumber(ARGV[3 * slot + 2])
  local keys = math.max(0, owned[slot]) + count(first + 1, last)
  redis.call('SET', KEYS[first], stamp .. ' ' .. keys .. ' ' .. (refusal or ARGV[3 * slot + 1]))
  first = last + 1
end
return refusal and 'refused 0 ' .. refusal
